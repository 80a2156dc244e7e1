#!/usr/bin/env python3
"""Twenty sessions end in an hour. The group's five voters restart, two of them with clocks that are two hours ahead, and two others 5 s late.
--control: none is late. --one: only one clock is fast. --pause: nothing restarts; with two fast clocks, two other followers are paused for 35 s."""
from dates import *
f = Fleet(1).start(); g = f.g[0]; time.sleep(2); keys = [f"s{i}" for i in range(20)]
for k in keys: need(type(call(g, "SESSION.CREATE", k, "smf", "v", "TIMER", "t", "AT", instant(3600), "EXPIRE")) is list, "no session")
late = [] if CONTROL else g[3:]; fast = g[:1] if "--one" in sys.argv else g[:2]
if "--pause" in sys.argv:
    for v in fast: set_clock(v, 7200)
    for v in late: v.signal(signal.SIGSTOP)
    time.sleep(35)
    for v in late: v.signal(signal.SIGCONT)
else:
    kill(g); start(v for v in g if v not in late); time.sleep(0.01)
    for v in fast: set_clock(v, 7200)
    time.sleep(5); start(late)
need(f.whole(30), "no service"); time.sleep(2); lost = missing(g, keys)
verdict(lost == 0, f"{lost} of 20 sessions have ended an hour early")
