#!/usr/bin/env python3
"""Promises 13, 112 and 294. A leader and one follower, as of one zone, are cut off from all other voters. Clients reach both sides.
The other three elect a leader. With --control the leader is cut off alone."""
from stock import *
build("goredis")
init(3)
t = toml()
ports = {f"{kind}{g}-s{s}": int(a.split(":")[1]) for kind, rows in (("g", t["voters"]), ("w", t["witness_voters"])) for g, row in enumerate(rows) for s, a in enumerate(row)}
for name, port in ports.items():  # each has its port as its Unix group, by which its packets are known
    spawn(["setpriv", "--regid", port, "--clear-groups", MUSTER, "serve", "--group" if name[0] == "g" else "--witness", name[1], "--slot", name[-1]], name + ".log")
muster("form", check=True)
muster("status", "--wait", "40s", check=True)
names = ["php"] if "--php" in sys.argv else "py js ioredis node-redis redis-py redis-py7 go-redis".split()
keys = {n: ["{b}" + n] for n in names}
for n in names:
    start(n, keys[n], [row[0] for row in t["voters"]])
time.sleep(4)
minority = [leader(0)]
minority += [n for n in five("g0") if n not in minority][:not CONTROL]
rules = [f"-A OUTPUT -p {p} -m owner --gid-owner {ports[a]} --dport {ports[b]}:{ports[b] + 2} -j DROP"
         for a in ports for b in ports if (a in minority) != (b in minority) for p in ("tcp", "udp")]
subprocess.run(["iptables-restore"], input="\n".join(["*filter", *rules, "COMMIT\n"]), text=True, check=True)
began = time.time()
Cluster([address(n) for n in five("g0") if n not in minority], timeout=0.5)("ONCE", new_id(), "SET", "b", 1)
say("the majority saved a write after", round(time.time() - began, 1), "s")
time.sleep(30)
ended = time.time()
pauses = {n: longest_pause(n, keys[n], began, ended) for n in names}
for n in names:
    if pauses[n] > 15:
        say(n, record(n)[-1][3][:170])
verdict(max(pauses.values()) <= 15, f"the longest pauses were {pauses}")
