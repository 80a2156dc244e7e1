// See libraries_test.go.
const [, , library, host, portText] = process.argv, port = +portText;
const { DISGUISED, REPLICAS, AUTHORITY, CERTIFICATE } = process.env, { readFileSync } = require("node:fs");
const login = CERTIFICATE && readFileSync(CERTIFICATE), tls = AUTHORITY && { ca: readFileSync(AUTHORITY), cert: login, key: login };

async function connect() {
  if (library === "ioredis") {
    const { Cluster } = require("ioredis");
    const redisOptions = DISGUISED ? { disableClientInfo: true, enableReadyCheck: false } : { tls };
    return new Cluster([{ host, port }], { scaleReads: REPLICAS ? "slave" : "master", redisOptions }).on("error", () => {});
  }
  if (library === "node-redis") {
    const socket = tls ? { tls: true, ...tls } : {};
    const cluster = require("redis").createCluster({ rootNodes: [{ socket: { host, port, ...socket } }], useReplicas: !!REPLICAS, defaults: { socket } });
    await cluster.on("error", () => {}).connect();
    return cluster;
  }
  const glide = require("@valkey/valkey-glide");
  glide.Logger.init("off");
  return glide.GlideClusterClient.createClient({
    addresses: [{ host, port }], readFrom: REPLICAS ? "preferReplica" : "primary",
    requestTimeout: 20_000, advancedConfiguration: { connectionTimeout: 20_000 },
  });
}

let callers = 0, reordered = 0;

async function appendForEver(c, caller) {
  for (let n = 0; ; n++) {
    const appends = [1, 2, 3, 4].map((element) => ["rpush", `{k}${caller}:${n}`, element]);
    const lengths = (await c.pipeline(appends).exec().catch(() => [])).map(([, length]) => length);
    if (lengths.join("") !== "1234" && lengths.sort().join("") === "1234") reordered++;
    await new Promise((wake) => setTimeout(wake, 10));
  }
}

const verbs = {
  set: (c, key, value) => c.set(key, value),
  get: (c, key) => c.get(key),
  watch: (c, key) => (DISGUISED ? c.call("WATCH", key) : c.watch([key])),
  // pipelines keeps callers running, and says how many of their pipelines have succeeded out of order.
  pipelines(c) {
    for (; callers < 40; callers++) appendForEver(c, callers);
    return reordered;
  },
  async transact(c, key, value) {
    if (library === "ioredis") return c.multi().set(key, value).exec();
    const { ClusterBatch } = require("@valkey/valkey-glide");
    return c.exec(new ClusterBatch(true).set(key, value), true);
  },
};

(async () => {
  let client;
  for await (const line of require("node:readline").createInterface({ input: process.stdin })) {
    const [verb, ...args] = line.split(" ");
    try {
      client ??= await connect();
      console.log("=" + (await verbs[verb](client, ...args)));
    } catch (e) {
      console.log(String(e).replaceAll("\n", " "));
    }
  }
  process.exit();
})();
