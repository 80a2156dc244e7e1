// A stockClient (see ../stock.go) made of ioredis.
const { Cluster } = require("ioredis");
const { setTimeout: sleep } = require("node:timers/promises");

const [addrs, key, tuned] = process.argv.slice(1);
const options = tuned !== "true" ? {} : {
  retryDelayOnFailover: 25,
  slotsRefreshTimeout: 200,
  redisOptions: { socketTimeout: 200, connectTimeout: 200 },
};
const cluster = new Cluster(addrs.split(",").map((addr) => "redis://" + addr), options);
cluster.on("error", () => {});

(async () => {
  for (;; await sleep(5)) {
    await cluster.incr(key).then(console.log, () => {});
  }
})();
