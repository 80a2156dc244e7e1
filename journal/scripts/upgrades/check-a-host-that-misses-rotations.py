#!/usr/bin/env python3
"""A zone is lost, and a spare host is off, through two rotations of every key and a user's removal. A join file is as old. All must then serve."""
from estate import *
f = Estate(2, secure=True); load = Load(f, 6, 0.1); bad = []
def do(*a):
    rc, out = f.run(*a, timeout=120); say(*a, "->", rc, out[-700:] if rc else "")
    if rc: bad.append(a)
    return out
gone = do("user", "add", "gone", "--role", "write").split()[-1]
for h in addrs(7, 8): do("host", "add", zoned([h])[0]); f.install(MUSTER, h)
f.boot("10.9.0.7"); time.sleep(2); f.power_off("10.9.0.7"); sh("cp fleet/hosts/10.9.0.8.join old.join")
do("move", "--hash-slots", "0-3000", "--to", 1)
east = f.zone("east"); f.power_off(*east); time.sleep(4); do("site", "lose", "east")
for s in 2 * "authority begin,authority switch,authority finish,password begin,password finish,routes,hints,operator".split(","): do("rotate", *s.split(), "--unchecked")
do("move", "--finish"); do("user", "remove", "gone"); do("restart", "--watch", "1s")
f.boot(*east, *addrs(7)); sh("cp old.join fleet/hosts/10.9.0.8.join"); f.boot("10.9.0.8"); f.hosts += addrs(7, 8)
time.sleep(20); f.show("host", "list"); do("site", "return", "east", "--timeout", "30s"); do("rebalance", "--timeout", "30s"); do("user", "list")
f.power_off(); f.boot()
verdict(f.healthy() and load.served() and not load.jumps and not bad, f"{bad} {load.jumps}")
