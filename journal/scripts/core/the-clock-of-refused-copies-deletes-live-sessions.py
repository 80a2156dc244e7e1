#!/usr/bin/env python3
"""Twenty sessions end in an hour, and all five voters' clocks are right. Copies of three disks are started on one spare machine,
and are all refused. That machine is paused for 11 s, up to five times, and wakes with its clock two hours ahead.
--control: its clock is right. --no-pause: it only has a low priority, so that it answers last."""
from dates import *
f = Fleet(1).start(); g = f.g[0]; time.sleep(3); keys = [f"s{i}" for i in range(20)]; pause = "--no-pause" not in sys.argv
for k in keys: need(type(call(g, "SESSION.CREATE", k, "smf", "v", "TIMER", "t", "AT", instant(3600), "EXPIRE")) is list, "no session")
l = leader(g); originals = [v for v in g if v is not l][:3]; snapshot(originals)
copies = [Voter("g", 0, v.slot, f"10.9.0.8:{7100 + 3 * v.slot}", f"{TMP}/old-{v.name}", f"copy{v.slot}").start(prefix=() if pause else ("nice", "-n", "19")) for v in originals]
refused = lambda: all(c.status().get("state") == "refused" for c in copies)
need(wait(refused, 30), "the copies were not refused")
for _ in range(5):
    for c in copies: c.signal(signal.SIGSTOP)
    time.sleep(11 if pause else 0)
    for c in copies: set_clock(c, 0 if CONTROL else 7200)
    if wait(lambda: missing(g, keys), 3 if pause else 30): break
lost = missing(g, keys)
need(lost is not None and refused() and f.whole(5), "the voters have changed")
verdict(lost == 0, f"{lost} of 20 sessions have ended an hour early")
