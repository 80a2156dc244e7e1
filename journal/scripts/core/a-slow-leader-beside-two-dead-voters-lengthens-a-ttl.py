#!/usr/bin/env python3
"""The leader's clock alone is an hour behind. Two followers are killed, and 32 s later a key is set to end in 10 s with EXAT.
That must be refused, or the key must end on time once the clock is right and all five run. --control: no follower is killed."""
from dates import *
f = Fleet(1).start(); g = f.g[0]; time.sleep(3)
l = fast_leader(g, -3600); dead = [] if CONTROL else [v for v in g if v is not l][:2]
kill(dead); time.sleep(32); need(leader(g) is l, "the leader has changed")
at = int(time.time()) + 10; reply = call([l], "SET", "k", "v", "EXAT", at); say(reply, "TTL", call(g, "TTL", "k"))
set_clock(l, 0); start(dead); need(f.whole(30), "no service"); time.sleep(max(at + 10 - time.time(), 0))
verdict(call(g, "GET", "k") is None, f"10 s after its date, the key has the TTL {call(g, 'TTL', 'k')}")
