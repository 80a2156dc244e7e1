#!/usr/bin/env python3
"""No data disk is ever copied or restored. One voter is down while its group restarts and saves more. The witnesses are then restored,
and all five voters start. --control: the witnesses are not restored. --no-restart: the group keeps its era."""
from lib import *
f = Fleet(2).start(); g = f.g[0]; ws = sum(f.w, []); stale, rest = g[4], g[:4]
save(g, [f.tag(0) + "early"]); time.sleep(2); snapshot(ws); time.sleep(1); stale.stop()
if "--no-restart" not in sys.argv: kill(rest); start(rest)
need(f.whole(30, rest), "no restart")
keys = [f.tag(0) + str(i) for i in range(50)]; save(g, keys)
kill(f.all); CONTROL or put_back(ws); start(f.all)
if not f.whole(15, g):
    show("status"); need(recover("--group", 0), "no plan without a choice of side")
lost = missing(g, keys)
verdict(lost == 0, f"{lost} of 50 saved keys are lost, though all five voters ran on their own latest disks")
