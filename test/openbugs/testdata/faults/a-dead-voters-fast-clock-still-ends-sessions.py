#!/usr/bin/env python3
"""A voter whose clock is fast is killed. Over 30 s later, two of the four that run get fast clocks. --control: the dead one's was right."""
from dates import *
f = Fleet(1).start(); g = f.g[0]; time.sleep(3); l = leader(g); followers = [v for v in g if v is not l]
need(type(call(g, "SESSION.CREATE", "k", "smf", "v", "TIMER", "t", "AT", instant(1800), "EXPIRE")) is list, "no session")
set_clock(followers[0], 0 if CONTROL else 3600); time.sleep(12); kill(followers[:1]); time.sleep(32)
for v in l, followers[1]: set_clock(v, 3600)
time.sleep(3); need(leader(g) in (l, followers[1]), "the leader has changed")
verdict(missing(g, ["k"]) == 0, f"half an hour before its date, GET gives {call(g, 'GET', 'k')}")
