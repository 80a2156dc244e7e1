#!/usr/bin/env python3
"""The clocks of the leader and one follower are two hours ahead. Another follower is paused for 4 s at a time, and wakes haltingly.
A session ends at each second to come. --control: no pause. --one: only the leader's clock is ahead, and two followers are paused."""
from dates import *
f = Fleet(1).start(); g = f.g[0]; time.sleep(3); l = fast_leader(g, 7200); others = [v for v in g if v is not l]; one = "--one" in sys.argv
if not one: set_clock(others[3], 7200)
paused = [] if CONTROL else others[:1 + one]
ends = {f"s{i}": instant(i) for i in range(5, 120)}
for k, at in ends.items(): need(type(call(g, "SESSION.CREATE", k, "smf", "v", "TIMER", "t", "AT", at, "EXPIRE")) is list, "no session")
for n in range(20):
    for v in paused: v.signal(signal.SIGSTOP)
    time.sleep(4)
    for _ in range(20):
        for v in paused: v.signal(signal.SIGCONT); time.sleep(0.0001); v.signal(signal.SIGSTOP)
        time.sleep(0.02)
    for v in paused: v.signal(signal.SIGCONT)
    time.sleep(0.2)
    early = [left for k, at in ends.items() if 0 < at - instant(0) < 8000 and call([l] + others, "EXISTS", k) == 0 and (left := at - instant(0)) > 200]
    if early: verdict(False, f"at pause {n + 1}, {len(early)} sessions ended early, by up to {max(early)} ms")
need(leader(g) is l, "the leader has changed")
verdict(True, "no session ended early")
