#!/usr/bin/env python3
"""The power fails, and witness 1 never returns. `recover --all --dead w1` should have a plan.
--control: `recover --group G --dead w1` for each group. The first also needs g1 named, though that runs."""
import os, sys; sys.dont_write_bytecode = True; sys.path.append(os.getcwd() + "/test/openbugs/testdata/faults")
from lib import *
f = Fleet(2).start(); data = f.g[0] + f.g[1]
keys = [f.tag(g) + "k" for g in (0, 1)]
save(data, keys); kill(f.all); start(f.w[0] + data); time.sleep(12)
show("status")
for which in (["--group", 0], ["--group", 1]) if CONTROL else (["--all"],):
    recover(*which, "--dead", "g1,w1" if which[-1] == 0 else "w1", quiet=True)
verdict(missing(data, keys, 2) == 0, f"GET gives {call(data, 'GET', keys[0], seconds=0, timeout=1)}")
