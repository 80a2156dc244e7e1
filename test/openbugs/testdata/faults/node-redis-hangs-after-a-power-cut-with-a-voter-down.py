#!/usr/bin/env python3
"""One group's preferred leader is down. The other data voters have a power cut, beside three programs that use node-redis with
the documented settings. --control: no voter is down."""
from lib import *
PROGRAM = """
const { setTimeout: sleep } = require("node:timers/promises"), [seeds, keys] = process.argv.slice(1).map(JSON.parse);
const cluster = require("redis").createCluster({ rootNodes: seeds.map((a) => ({ url: "redis://" + a })), topologyRefreshOnReconnectionAttemptStrategy: 1,
  defaults: { disableOfflineQueue: true, pingInterval: 50, socket: { socketTimeout: 200, connectTimeout: 200, reconnectStrategy: 25 } } });
cluster.on("error", () => {});
cluster.connect().then(() => keys.forEach(async (key) => {
  for (;; await sleep(10)) await cluster.incr(key).catch(() => {});
}));
"""
os.environ.setdefault("NODE_PATH", os.path.expanduser("~/.cache/muster-ci/node_modules"))
f = Fleet(3).start()
if not CONTROL:
    need(leader(f.g[2]), "no leader").stop()
data = [v for v in sum(f.g, []) if v.p]
keys = [[f.tag(n) + name for n in range(3)] for name in "abc"]
save(data, sum(keys, []), 0); time.sleep(4)
for own_keys in keys:
    spawn(["node", "-e", PROGRAM, json.dumps([v.addr for v in f.g[0][:3]]), json.dumps(own_keys)], "node.log")

def stuck():
    """The keys that the programs do not raise within 30 s."""
    before = {k: int(call(data, "GET", k, seconds=30)) for k in sum(keys, [])}
    same = lambda: [k for k in before if int(call(data, "GET", k)) == before[k]]
    wait(lambda: not same(), 30, 1)
    return same()

need(not stuck(), "the programs do not run: " + open("node.log").read())
kill(data); time.sleep(1); start(data); need(f.whole(40, data), "no service")
hung = stuck()
verdict(not hung, f"30 s after every group served again, the calls on {len(hung)} of 9 keys still hang")
