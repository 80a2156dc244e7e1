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

let appends, node;

const verbs = {
  set: (c, key, value) => c.set(key, value),
  get: (c, key) => c.get(key),
  watch: (c, key) => (DISGUISED ? c.call("WATCH", key) : c.watch([key])),
  async hold(c, key) {
    node = library === "node-redis" ? await c.getNodeClientForKey(key) : c;
    return node.watch([key]);
  },
  read: (_, key) => node.get(key),
  commit: (_, key, value) => node.multi().set(key, value).exec(),
  beginAppends(c, key, letters) {
    appends = c.pipeline([...letters].map((letter) => ["rpush", key, letter])).exec();
  },
  async awaitAppends() {
    for (const [error] of await appends) if (error) throw error;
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
