#!/usr/bin/env python3
"""Four stock cluster clients with their default settings each count with INCR, from 16 callers. The leader is killed eight times.
No counter may exceed the number of calls that were made on it. With --control there is no fault."""
# May not show: it is a race.
import sys; sys.dont_write_bytecode = True
from lib import *
program, f = build("counts.go"), Fleet(1).start()
g = f.g[0]
addrs = ",".join(v.addr for v in g)
PY = """
import logging, os, redis, sys, threading
logging.disable(); addrs = [a.split(":") for a in sys.argv[1].split(",")]
r = redis.RedisCluster(startup_nodes=[redis.cluster.ClusterNode(h, int(p)) for h, p in addrs])
calls, failed = [], []
def count():
    while not os.path.exists("stop"):
        calls.append(1)
        try: r.incr("redis-py")
        except Exception: failed.append(1); threading.Event().wait(0.1)
ts = [threading.Thread(target=count) for _ in range(16)]
[t.start() for t in ts]; [t.join() for t in ts]
print("redis-py", len(calls), len(failed))"""
JS = """
const Redis = require("ioredis"), fs = require("fs"), addrs = process.argv[1].split(",").map(a => ({host: a.split(":")[0], port: +a.split(":")[1]}));
const r = new Redis.Cluster(addrs); r.on("error", () => {});
let calls = 0, failed = 0;
Promise.all(Array.from({length: 16}, async () => { while (!fs.existsSync("stop")) { calls++;
  await r.incr("ioredis").catch(() => { failed++; return new Promise(f => setTimeout(f, 100)) }) } }))
  .then(() => { console.log("ioredis", calls, failed); process.exit() })"""
outs = []
jobs = [threading.Thread(target=lambda job=job: outs.append(job())) for job in (lambda: redis_py(PY, addrs), lambda: node(JS, addrs, timeout=200),
        lambda: sh([program, "go-redis", addrs], 200)[1], lambda: sh([program, "rueidis", addrs], 200)[1])]
for j in jobs: j.start()
names = ["redis-py", "ioredis", "go-redis", "rueidis"]
need(wait(lambda: all(isinstance(call(g, "GET", n), bytes) for n in names), 40), f"a client does not count: {outs}")
for _ in range(0 if CONTROL else 8):
    l = need(leader(g), "no leader")
    l.stop()
    time.sleep(2)
    l.start()
    f.whole(30)
    time.sleep(3)
time.sleep(3)
open("stop", "w")
for j in jobs: j.join()
time.sleep(1)
found = re.findall(r"^([\w-]+) (\d+) (\d+)$", "\n".join(outs), re.M)
need(len(found) == 4, outs)
extra = {name: int(call(g, "GET", name)) - int(calls) for name, calls, _ in found}
verdict(max(extra.values()) <= 0, "; ".join(f"{name} made {calls} calls ({failed} failed), and its counter is {int(calls) + extra[name]}" for name, calls, failed in sorted(found)))
