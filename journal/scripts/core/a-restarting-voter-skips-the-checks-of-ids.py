#!/usr/bin/env python3
"""A group is recovered with a loss. Then its five voters restart while a client sends three things that must change nothing: a transaction of which
one ID is too late, an undated ID, and an ID from an hour ahead. No clock is wrong. --control: nothing restarts."""
from lib import *
f = Fleet(1).start(); g = f.g[0]; new_id = lambda ahead=0: f"{int((time.time() + ahead) * 1000)}-{os.urandom(6).hex()}"
snapshot(g); lost = new_id(); call(g, "ONCE", lost, "INCR", "x"); save(g, "abc"); time.sleep(1.5)
kill(g); put_back(g); start(g); latched(g); need(recover("--group", 0, quiet=True), "no recovery"); f.whole(20); time.sleep(6)
kinds = {"transaction": lambda: [["MULTI"], ["ONCE", lost + os.urandom(4).hex(), "INCR", "{t}a"], ["ONCE", new_id(), "INCR", "{t}b"], ["EXEC"]],
         "undated": lambda: [["ONCE", "x" + os.urandom(6).hex(), "INCR", "undated"]], "future": lambda: [["ONCE", new_id(3600), "INCR", "future"]]}
seen = []
def brief(r): return r.split()[0] if isinstance(r, Err) else str([brief(x) for x in r]) if type(r) is list else "applied"
def send_one(v, kind):
    try: seen.append((kind, brief(Conn(v.addr, 10).many(kinds[kind]())[-1])))
    except OSError: pass
if not CONTROL: kill(g); start(g)
clients = []
for _ in range(60):
    for v in g:
        for kind in kinds: clients.append(threading.Thread(target=send_one, args=(v, kind))); clients[-1].start()
    time.sleep(0.05)
for c in clients: c.join()
say({k: seen.count(k) for k in sorted(set(seen))}); counts = {k: call(g, "GET", k) for k in ("{t}a", "{t}b", "undated", "future")}
verdict(not any(counts.values()), f"the counters are {counts}")
