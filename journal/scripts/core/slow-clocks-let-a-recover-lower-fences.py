#!/usr/bin/env python3
"""A group loses its disks, and its witness its records. It is recovered on three slots, two of whose clocks are an hour behind.
The operator's clock is right, and no clock was ever ahead. --control: all clocks are right."""
from dates import *
f = Fleet(1).start(); g = f.g[0]
def create(key):
    r = call(g, "SESSION.CREATE", key, "smf", "v", seconds=20); need(type(r) is list, r); say(key, "has the fence", r[1], f"({r[1] / 1e6 - time.time():+.0f} s)"); return r[1]
old = create("k")
kill(g); wipe(g); kill(f.w[0]); wipe(f.w[0]); start(f.w[0]); need(recover("--witness", 0, "--dead", "w0", quiet=True), "no witness")
start(g[:3]); time.sleep(1)
for v in g[:2]: set_clock(v, 0 if CONTROL else -3600)
if not recover("--group", 0, "--dead", "g0"):
    confirm, out = plan("--group", 0, "--dead", "g0", seconds=0)
    need("clock" in (muster(*confirm)[1] if confirm else out).split("muster: ")[-1], "no recovery")
    verdict(True, "the recover is refused, for the clocks")
new = create("k")
verdict(new > old, f"the new fence is {new - old:+} from the old")
