#!/usr/bin/env python3
"""Witness 0 is away until its records are dropped, and witness 1 then dies. Sessions have timers `AT` dates, one each second.
`status` says to run `recover --all --dead w1`. Each plan is confirmed at once, and one of four should be carried out.
--control: the sessions have TTLs instead."""
from lib import *
f = Fleet(2).start(); data = f.g[0] + f.g[1]
keys = [f.tag(g) + "k" for g in (0, 1)]
save(data, keys)
end = lambda i: ("TTL", i * 1000) if CONTROL else ("TIMER", "t", "AT", int((time.time() + i) * 1000), "EXPIRE")
need(all(type(r) is list for r in Conn(leader(f.g[0]).addr).many([("SESSION.CREATE", f.tag(0) + str(i), "smf", "v", *end(i)) for i in range(1, 400)])), "not saved")
kill(f.w[0]); save(data, keys); time.sleep(34); save(data, keys)
kill(f.w[1]); start(f.w[0]); time.sleep(34)
say([l.strip() for l in muster("status")[1].splitlines() if "muster recover" in l])
for _ in range(4):
    confirm, text = plan("--all", "--dead", "w1", quiet=True)
    code, out = muster(*need(confirm, text), "--timeout", "30s")
    say("planned at", re.findall(r"after entry (\d+)", text), "confirmed at", re.findall(r"after entry (\d+)", out), code, out.splitlines()[-1])
    if code == 0:
        verdict(missing(data, keys) == 0, "the plan was carried out")
verdict(False, "each plan was out of date when it was confirmed")
