#!/usr/bin/env python3
"""A witness's disk is filled once, the fleet serves on for a while, and the power is cut.
--twice: the other program writes once more, 5 s later. --control: the disk is not filled."""
from lib import *
f = Fleet(1); v = f.w[0][3]; os.makedirs("vol"); sh("mount -t tmpfs -o size=128m none vol", check=True); v.data = TMP + "/vol/d"
f.start(); g = f.g[0]; call(g, "SET", "k", 0); time.sleep(3)
look = lambda: say(sh("find vol/d -type f -printf '%s %P, '; df --output=avail vol | tail -1")[1], v.status().get("state"))
look(); CONTROL or sh("cat /dev/zero >> vol/junk")
for i in range(1 if "--twice" in sys.argv else 6):
    for n in range(40): call(g, "SET", "big", "x" * 50000)
    look()
if "--twice" in sys.argv:
    time.sleep(5); sh("cat /dev/zero >> vol/junk")
    for n in range(40): call(g, "SET", "big", "x" * 50000)
    time.sleep(5); look()
for x in f.all: x.signal(9)
for x in f.all: x.stop()
for x in f.all: x.start()
r = call(g, "GET", "k", seconds=45); say(v.brief())
verdict(r == b"0", str(r))
