#!/usr/bin/env python3
"""No disk is ever copied or restored. One voter and witness 0 are off while the group is recovered without them, and saves more.
Then the power is cut, witness 1 loses three disks, and every machine starts. --control: the lagging voter stays off."""
from lib import *
f = Fleet(2).start(); g = f.g[0]; stale, rest = g[4], g[:4]
save(g, [f.tag(0) + "early"]); time.sleep(2); kill(g + f.w[0]); start(rest); time.sleep(5)
need(recover("--group", 0, "--dead", "w0", quiet=True), "no first recovery")
keys = [f.tag(0) + str(i) for i in range(50)]; save(g, keys)
kill(f.all); wipe(f.w[1][:3]); start(v for v in f.all if not (CONTROL and v is stale)); latched(f.w[1])
need(recover("--witness", 1, quiet=True), "no witness"); latched(rest); time.sleep(3)
need(recover("--group", 0), "no plan without a choice of side")
lost = missing(g, keys)
verdict(lost == 0, f"{lost} of 50 saved keys are lost, though four running voters had them")
