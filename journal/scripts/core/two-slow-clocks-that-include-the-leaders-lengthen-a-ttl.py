#!/usr/bin/env python3
"""The clocks of the leader and one follower are an hour behind. Two voters with right clocks are then down for 30 s.
EXAT must be refused, or give the right TTL. --one: only one is down, and an `AT` expiry must be on time. --control: none is down."""
from dates import *
f = Fleet(1).start(); g = f.g[0]; time.sleep(3); l = fast_leader(g, -3600); followers = [v for v in g if v is not l]; one = "--one" in sys.argv
set_clock(followers[0], -3600); time.sleep(1)
need(type(call(g, "SESSION.CREATE", "k", "smf", "v", "TIMER", "t", "AT", instant(33), "EXPIRE")) is list, "no session")
down = [] if CONTROL else followers[2:3 if one else 4]; kill(down); time.sleep(43); need(leader(g) in (l, followers[0]), "the leader has changed")
reply, ttl, ended = call(g, "SET", "x", "v", "EXAT", int(time.time()) + 3), call(g, "TTL", "x"), missing(g, ["k"]) == 1
say("EXAT:", reply, ttl, "; the session has ended:", ended)
if one: verdict(ended, f"10 s after its date, the session has ended: {ended}")
for v in l, followers[0]: set_clock(v, 0)
start(down); need(f.whole(30), "no return"); time.sleep(4)
verdict(missing(g, ["x"]) == 1, f"past its date, with five right clocks, the key has TTL {call(g, 'TTL', 'x')}")
