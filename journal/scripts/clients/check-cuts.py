#!/usr/bin/env python3
"""A group is left with its leader and one follower. Whether both give their map, and what they answer, is sampled as other groups fail and return."""
from lib import *
init(4); v = Voters().form()
lead = leader(0); rest = [n for n in five("g0") if n != lead]
def sample(when, must):
    time.sleep(1); seen = collections.Counter()
    for _ in range(50):
        for role, n in ("leader", lead), ("follower", rest[0]):
            for command in ["CLUSTER", "SLOTS"], ["GET", "{b}"], ["GET", "{a}"]:
                try: seen[role, command[1], word(Conn(address(n), 8)(*command))] += 1
                except OSError: seen[role, command[1], "closed"] += 1
        time.sleep(0.1)
    check("-", when, not must or not any(k[1] == "SLOTS" and k[2] for k in seen)); say(dict(seen))
v.kill(*rest[1:]); sample("three are down", True)
v.kill(*five("g1"), *five("g2")); sample("and the next two groups", False); sample("later", True)
v.kill(*five("g3")); sample("and all groups", False)
v.start(*five("g3")); leader(3); time.sleep(2); sample("one group is back", True)
v.start(*rest[1:]); leader(0); sample("its own group is back", True)
finish()
