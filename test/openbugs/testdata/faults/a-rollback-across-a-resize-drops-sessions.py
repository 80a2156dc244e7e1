#!/usr/bin/env python3
"""The data disks are copied, and the fleet shrinks from three groups to two. All three go back to the copies, which have all
300 keys. Every voter is started, and `recover --all` is run. --grow: from two groups to three, whose disks are then empty. --control: no resize."""
from lib import *
first, then = (2, 3) if "--grow" in sys.argv else (3, 2)
f = Fleet(first).start(); old = sum(f.g, []); new = []; keys = [f"k{i}" for i in range(300)]
save(old, keys); time.sleep(1); snapshot(old); save(old, [f.tag(n) + str(i) for n in range(first) for i in range(5)])
if not CONTROL:
    p = spawn([MUSTER, "resize", "--groups", str(then), "--linger", "1s"], "resize.log")
    rows = lambda: tomllib.load(open("fleet/fleet.toml", "rb"))["voters"]
    if then > first: need(wait(lambda: len(rows()) == 3, 30), "no third group"); new = start(Voter("g", 2, s, a) for s, a in enumerate(rows()[2]))
    need(p.wait(90) == 0, open("resize.log").read())
time.sleep(2); kill(old + new); put_back(old); wipe(new); start(old + new)
serving = old + new if CONTROL or new else old[:10]
need(latched(old[:10]), "no latch"); time.sleep(3); say((old + new)[-1].brief())
need(recover("--all"), "no recovery"); need(f.whole(30, serving), "no service"); show("move", "--finish")
lost = missing(serving, keys); need(lost is not None, "no service")
verdict(lost == 0, f"{lost} of the 300 keys on the restored disks are gone")
