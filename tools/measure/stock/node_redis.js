// A stockClient (see ../stock.go) made of node-redis.
const { createCluster } = require("redis");
const { setTimeout: sleep } = require("node:timers/promises");

const [addrs, key, tuned] = process.argv.slice(1);
const options = tuned !== "true" ? {} : {
  topologyRefreshOnReconnectionAttemptStrategy: 1,
  defaults: {
    disableOfflineQueue: true,
    pingInterval: 50,
    socket: { socketTimeout: 200, connectTimeout: 200, reconnectStrategy: 25 },
  },
};
const cluster = createCluster({ rootNodes: addrs.split(",").map((addr) => ({ url: "redis://" + addr })), ...options });
cluster.on("error", () => {});

(async () => {
  for (await cluster.connect(); ; await sleep(5)) {
    await cluster.incr(key).then(console.log, () => {});
  }
})();
