#!/usr/bin/env python3
"""CASE: two groups exchange hash slots, and go back. `recover --all` is killed once group 0 serves. Then, by CASE:
restart: group 0 restarts on its own disks. finish: `move --finish` is tried. `recover --group 1` must then keep every key."""
from lib import *
f = Fleet(2).start(); data = sum(f.g, []); case = sys.argv[1]
keys = [[f.tag(n) + str(i) for i in range(20)] for n in (0, 1)]
save(data, keys[0] + keys[1]); time.sleep(1); snapshot(data)
for n in 0, 1: muster("move", "--key", f.tag(n), "--to", 1 - n, check=True)
time.sleep(2); save(data, [f.tag(n) + "later" for n in (0, 1)]); time.sleep(1)
kill(data); put_back(data); start(data); need(latched(data), "no latch"); time.sleep(4)
command = begin(f.g[0][0], need(plan("--all", quiet=True)[0], "no plan")); kill(f.g[1][4:]); start(f.g[1][4:]); time.sleep(.05); command.kill()
need(f.whole(20, f.g[0]) and latched(f.g[1]), "no half"); save(data, ["{b}new"])
if case == "restart": kill(f.g[0]); start(f.g[0]); need(f.whole(30, f.g[0]), "no restart")
if case == "finish": show("move", "--finish", "--timeout", "5s")
need(recover("--group", 1), "no recovery"); code = show("status", "--wait", "20s")[0]
lost = [missing(data, k) for k in keys + [["{b}new"]]]
verdict(lost == [0, 0, 0] and not code, f"missing: {lost}, status: {code}")
