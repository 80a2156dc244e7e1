#!/usr/bin/env python3
"""Two followers' clocks are an hour behind, and the other three are right. A third follower is killed.
A session is to end `AT` a date 36 s later. --control: none is killed."""
from dates import *
f = Fleet(1).start(); g = f.g[0]; time.sleep(3); l = leader(g); followers = [v for v in g if v is not l]
for v in followers[:2]: set_clock(v, -3600)
need(type(call(g, "SESSION.CREATE", "k", "smf", "v", "TIMER", "t", "AT", instant(36), "EXPIRE")) is list, "no session")
kill([] if CONTROL else followers[2:3]); time.sleep(50); need(leader(g) is l, "the leader has changed")
say("EXAT:", call(g, "SET", "x", "v", "EXAT", int(time.time()) + 100), call(g, "TTL", "x"))
verdict(missing(g, ["k"]) == 1, f"14 s after its date, GET gives {call(g, 'GET', 'k')}")
