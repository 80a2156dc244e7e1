#!/usr/bin/env python3
"""One user makes 19,000 sessions in group 0, whose timers fire every 10 ms. Another writes to that group and to a quiet one in turn,
so that a busy machine does not pass for the bug. --control: the timers fire every hour."""
from lib import *
import statistics
f = Fleet(2).start(); tags = [f.tag(0), f.tag(1)]

def user(name):
    """Returns a new user's connection to each leader."""
    password = muster("user", "add", name, "--role", "write", "--prefix", name, check=True)[1].split()[-1]
    conns = [Conn(need(leader(g), "no leader").addr, 60) for g in f.g]
    need(wait(lambda: all(c("AUTH", name, password) == "OK" for c in conns), 10, 1), "no login")
    return conns
busy, other = user("busy")[0], user("other")

period = 3600000 if CONTROL else 10
for first in range(0, 19000, 500):
    replies = busy.many([["SESSION.CREATE", f"busy{tags[0]}{first + i}", "o", "x", "TIMER", "t", "AFTER", period, "EVERY", period] for i in range(500)])
    errors = [r for r in replies if isinstance(r, Err)]
    need(not errors, errors[:1])
times = [], []
for n in [0, 1] * 300:
    began = time.monotonic()
    need(other[n]("SET", "other" + tags[n], "x") == "OK", "a write was not saved")
    times[n].append(time.monotonic() - began)
beside, quiet = (statistics.median(t) * 1000 for t in times)
verdict(beside < 3 * quiet, f"the other user's median write took {beside:.1f} ms beside the timers, and {quiet:.1f} in the quiet group")
