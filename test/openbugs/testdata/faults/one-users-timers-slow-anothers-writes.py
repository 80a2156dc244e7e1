#!/usr/bin/env python3
"""One user makes 300,000 sessions in group 0, whose timers fire every 10 ms. Another writes to that group and to a quiet one in turn,
so that a busy machine does not pass for the bug. Timers get more of a leader's time as they fall behind, so it goes on for a minute.
--control: the timers fire every hour."""
from lib import *
import statistics
f = Fleet(2, settings="suspect_after_ms = 2000").start(); tags = [f.tag(0), f.tag(1)]

def user(name):
    """Returns a function that has a group's leader, whoever that is, run some commands for a new user. It returns how long the last try took."""
    password, conns = muster("user", "add", name, "--role", "write", "--prefix", name, check=True)[1].split()[-1], {}
    def attempt(group, commands):
        try:
            if group not in conns:
                conns[group] = Conn(need(leader(f.g[group], 60), "no leader").addr, 60)
                conns[group]("AUTH", name, password)
            began = time.monotonic()
            if all(not isinstance(r, Err) or r.startswith("EXISTS") for r in conns[group].many(commands)):
                return time.monotonic() - began
        except OSError:
            pass
        conns.pop(group, None)
    return lambda group, *commands: need(wait(lambda: attempt(group, commands), 60), f"{commands[0]} was not saved")
busy, other = user("busy"), user("other")

period = 3600000 if CONTROL else 10
for first in range(0, 300000, 500):
    busy(0, *[["SESSION.CREATE", f"busy{tags[0]}{first + i}", "o", "x", "TIMER", "t", "AFTER", period, "EVERY", period] for i in range(500)])

def medians():
    times = [[other(n, ["SET", "other" + tags[n], "x"]) for n in (0, 1)] for _ in range(200)]
    return [statistics.median(t) * 1000 for t in zip(*times)]
end, slowed = time.time() + 60, False
while not slowed and time.time() < end:
    beside, quiet = medians()
    slowed = beside >= 3 * quiet
verdict(not slowed, f"the other user's median write took {beside:.1f} ms beside the timers, and {quiet:.1f} in the quiet group")
