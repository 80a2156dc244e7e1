#!/usr/bin/env python3
"""Keys are set with PXAT, 22 s ahead, and their group is down for 12 s. PTTL then shows what is left until the date. But PEXPIRE ... GT with more than
that is refused, and the key goes; PEXPIRE ... LT with the same is accepted, and the key outlives its date. --control only waits instead."""
from rig import *
f = Fleet(1); proxy(6379); r = Redis("127.0.0.1:6379", 60)
date = now_ms() + 22000
for key in "gt", "lt":
    assert r("SET", key, "v", "PXAT", date) == "OK"
if not CONTROL:
    for s in range(5): stop(f.procs[0, s])
time.sleep(12)
if not CONTROL:
    for s in range(5): f.serve(0, s)
left = r("PTTL", "gt")
assert left > 500, left
gt, lt = r("PEXPIRE", "gt", left + 5000, "GT"), r("PEXPIRE", "lt", left + 5000, "LT")
time.sleep(date / 1000 + 2 - time.time())
seen = gt, r("EXISTS", "gt"), lt, r("EXISTS", "lt")
verdict(seen == (1, 1, 0, 0), f"PTTL was {left}. PEXPIRE {left + 5000} GT gave %d, and 2 s after the date EXISTS gives %d. With LT: %d and %d" % seen)
