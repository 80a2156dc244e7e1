#!/usr/bin/env python3
"""One clock of five, the leader's, is two hours ahead. The group is paused for 33 s, while clients send SET ... PXAT for an hour from now.
--control: no clock is wrong. --short: the pause is 5 s. --two-down: two followers are dead, and only the leader is paused."""
from dates import *
f = Fleet(1).start(); g = f.g[0]; time.sleep(3)
l = fast_leader(g, 0 if CONTROL else 7200); others = [v for v in g if v is not l]
need(call(g, "SET", "before", "v", "PXAT", instant(3600)) == "OK" and call(g, "TTL", "before") > 3500, "the median does not work at all")
paused = [l] + others
if "--two-down" in sys.argv: kill(others[:2]); paused = [l]
keys = [f"k{i}" for i in range(20)]; save(g, keys)
conns = [Conn(l.addr, 20) for _ in keys]
for c in conns: c("PING")
for v in paused: v.signal(signal.SIGSTOP)
time.sleep(5 if "--short" in sys.argv else 33)
for c, k in zip(conns, keys): c.s.sendall(pack(["SET", k, "new", "PXAT", instant(3600)]))
for v in paused: v.signal(signal.SIGCONT)
replies = [c.read() for c in conns]; say(set(replies))
need("OK" in replies, "another voter took the lead")
lost = [k for k, r in zip(keys, replies) if r == "OK" and call(g, "GET", k) is None]
verdict(not lost, f"{len(lost)} of {replies.count('OK')} confirmed keys are gone an hour early; the older key has TTL {call(g, 'TTL', 'before')}")
