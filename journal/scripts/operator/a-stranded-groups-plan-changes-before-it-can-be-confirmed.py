#!/usr/bin/env python3
"""Witness 0 is away until its records are dropped, and witness 1 then dies. Sessions have TTLs of up to five minutes.
`status` says to run `recover --all --dead w1`. Each plan is read for 12 s, and one of two should be carried out.
--no-ttls: no session has a TTL.
--control: the groups' voters are restarted first, so that they have no leader, and group 0 is recovered."""
import os, sys; sys.dont_write_bytecode = True; sys.path.append(os.getcwd() + "/test/openbugs/testdata/faults")
from lib import *
f = Fleet(2).start(); data = f.g[0] + f.g[1]
keys = [f.tag(g) + "k" for g in (0, 1)]
save(data, keys)
for g in () if "--no-ttls" in sys.argv else (0, 1):
    need(set(Conn(leader(f.g[g]).addr).many([("SET", f.tag(g) + str(i), "v", "EX", i) for i in range(1, 300)])) == {"OK"}, "not saved")
kill(f.w[0]); save(data, keys); time.sleep(34); save(data, keys)
kill(f.w[1]); start(f.w[0])
if CONTROL:
    kill(data); start(data)
time.sleep(34)
say([l.strip() for l in muster("status")[1].splitlines() if "muster recover" in l])
for _ in range(2):
    confirm, text = plan(*(["--group", 0] if CONTROL else ["--all"]), "--dead", "g1,w1" if CONTROL else "w1", quiet=True)
    time.sleep(12)
    code, out = muster(*need(confirm, text), "--timeout", "30s")
    say("planned at", re.findall(r"after entry (\d+)", text), "confirmed at", re.findall(r"after entry (\d+)", out), code, out.splitlines()[-1])
    if code == 0:
        verdict(missing(data, keys[:1]) == 0, "the plan was carried out")
verdict(False, "each plan was out of date when it was confirmed")
