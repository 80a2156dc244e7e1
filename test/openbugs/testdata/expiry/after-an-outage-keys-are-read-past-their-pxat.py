#!/usr/bin/env python3
"""Keys are set with one PXAT, and their group is down across that date. Once it is back, a reader still gets them, and SET NX is refused.
--control only waits instead. KEYS is their number."""
# May not show: a fast machine may end the backlog first.
from rig import *
N = int(os.environ.get("KEYS", 100000))
f = Fleet(1); proxy(6379, "--unordered"); r = Redis("127.0.0.1:6379", 60)
lead = next(a for a in f.voters[0] if b"role:master" in Redis(a)("INFO"))
date, c = now_ms() + 10000, Redis(lead)
for at in range(0, N, 2000):
    assert set(c.all([["SET", f"k{i}", "v", "PXAT", date + i // 1000] for i in range(at, min(N, at + 2000))])) == {"OK"}
if not CONTROL:
    for s in range(5): stop(f.procs[0, s])
time.sleep(date / 1000 + 3 - time.time())
if not CONTROL:
    for s in range(5): f.serve(0, s)
seen = []
while r("GET", f"k{N - 1}"): seen.append(now_ms() - date)
verdict(not seen, f"the last key was read {len(seen)} times, {seen[:1]} to {seen[-1:]} ms after its date")
