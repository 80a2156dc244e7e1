#!/usr/bin/env python3
"""After a power cut three of a group's voters start, and one follower's clock is 120 s slow. A key is set to end at a date 3 s ahead.
The clock is then corrected, and the other two start. The key should be gone 8 s later.
--control: no clock is wrong."""
import signal, time
from lib import *
import clock
def shift(v, seconds):
    v.signal(signal.SIGSTOP); time.sleep(0.05); clock.fake(v.p.pid, seconds); v.signal(signal.SIGCONT)
f = Fleet(1).start(); g = f.g[0]
save(g, ["first"]); kill(g); start(g[:3]); save(g, ["second"])
slow = next(v for v in g[:3] if v is not leader(g))
shift(slow, 0 if CONTROL else -120); time.sleep(12)
now = int(time.time() * 1000)
say(call(g, "SET", "k", "v", "PXAT", now + 3000), call(g, "SET", "relative", "v", "PX", 3000))
say("PXAT a minute ago:", call(g, "SET", "past", "v", "PXAT", now - 60000), "GET:", call(g, "GET", "past"))
shift(slow, 0); start(g[3:]); need(f.whole(30), "not whole"); time.sleep(8)
left = {k: call(g, "PTTL", k) for k in ("k", "past", "relative")}
verdict(set(left.values()) == {-2}, f"with five right clocks, 5 s after the date, PTTL gives {left}")
