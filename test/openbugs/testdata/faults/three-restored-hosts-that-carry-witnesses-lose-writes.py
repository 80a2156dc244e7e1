#!/usr/bin/env python3
"""A fleet's witnesses share its hosts unasked, as after an upgrade. Two hosts are down, the other three
save 100 keys, and are restored from snapshots. The two start again on their own disks.
--control: the two are only cut off, and run on.  --later: as the control, but after the latch the two are restarted."""
from lib import *
f = Fleet(1, shared=True)
sh("sed -i /^witness_hosts/d fleet/fleet.toml", check=True)
muster("apply", "--force")
f.start(); g = f.g[0]; call(g, "SET", "first", 1); time.sleep(3)
checks = lambda: [l for l in muster("status")[1].splitlines() if l.startswith(("Checks", "*"))]
say(checks())
three = [v for v in f.all if v.host <= "10.9.0.3"]; two = [v for v in f.all if v not in three]
run_on = CONTROL or "--later" in sys.argv
nft(*cut([v.host for v in two], [v.host for v in three]))
if not run_on:
    for v in two: v.stop()
for v in three: v.signal(signal.SIGSTOP)
time.sleep(.3)
for v in three: sh(f"cp -a {v.data} {TMP}/{v}.snap", check=True)
for v in three: v.signal(signal.SIGCONT)
near = [v for v in g if v in three]
if call(near, "MSET", *[x for i in range(100) for x in ("{a}%d" % i, "saved")], seconds=40) != "OK": setup_failed("no write")
for v in three: v.signal(9)
for v in three: v.stop(); sh(f"rm -rf {v.data} && mv {TMP}/{v}.snap {v.data}", check=True)
time.sleep(1); sh("ss -K state fin-wait-1")  # a restored machine has no unsent packets
nft()
for v in f.all: v.p or v.start()
read = lambda: call(g, "EXISTS", *["{a}%d" % i for i in range(100)], seconds=35)
r = read(); say(r, checks())
if "--later" in sys.argv and isinstance(r, Err):
    for v in two: v.stop(15); v.start()
    r = read(); say(r, checks())
verdict(isinstance(r, Err) or r == 100, f"of 100 saved keys: {r}")
