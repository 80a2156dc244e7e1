#!/usr/bin/env python3
"""All five voters run. A client sets keys to end in 100 s with EXAT, while the leader's clock alone is set back an hour.
Each must be refused, or get the right TTL. --control: the clock is set to the right time."""
from dates import *
f = Fleet(1).start(); g = f.g[0]; time.sleep(3); saved, stop, replies = [], False, {}
def load(n):
    while not stop:
        k = f"{n}-{len(saved)}"
        r = call([l], "SET", k, "v", "EXAT", int(time.time()) + 100, seconds=0).split()[0]; replies[r] = replies.get(r, 0) + 1
        if r == "OK": saved.append(k)
for v in g: set_clock(v, 0)
time.sleep(3); l = leader(g); threads = [threading.Thread(target=load, args=(n,)) for n in range(4)]
for t in threads: t.start()
for _ in range(8):
    l = leader(g)
    for ahead in 0 if CONTROL else -3600, 0: time.sleep(1); clock.fake(l.p.pid, ahead)
stop = True
for t in threads: t.join()
say(replies); late = [t for t in Conn(leader(g).addr, 30).many([("TTL", k) for k in saved]) if t > 101]
verdict(not late, f"{len(late)} of {len(saved)} keys have TTLs such as {late[:3]}")
