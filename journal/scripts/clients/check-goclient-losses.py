#!/usr/bin/env python3
"""Fifty seldom used clients and their consumers, through random moves, restarts, lossy recoveries and restores. The argument is a seed."""
from lib import *
import random
random.seed(sys.argv[1])
program = build("golosses")
init(3)
v = Voters().form()
copies, backups = set(), []
def turn(round):
    if time.time() - BEGAN > 260: return "end"
    kind, g = random.choice("move move move move copy copy recover recover recover restart backup restore".split()), random.randrange(3)
    if kind == "recover" and copies: g = random.choice(sorted(copies))
    elif kind == "recover": kind = "copy"
    if kind == "restore" and not backups: kind = "backup"
    names, more = five(f"g{g}"), ""
    if kind == "move":
        a = random.choice([10, 5470, 10930]) + random.choice([0, 2700])
        more = f"{a}-{a + 2699}"
        muster("move", "--hash-slots", more, "--to", g, check=True)
    if kind == "backup": backups.append(f"backup{round}"); muster("backup", "--to", backups[-1], check=True)
    if kind == "restore": confirmed("restore", "--from", backups[-1])
    if kind in ("copy", "recover", "restart"):
        v.kill(*names)
        if kind == "copy": sh(f"rm -rf old{g}; mkdir old{g}; cp -a fleet/data/g{g}-s? old{g}/", check=True); copies.add(g)
        if kind == "recover": sh(f"rm -rf fleet/data/g{g}-s?; cp -a old{g}/* fleet/data/", check=True); copies.remove(g)
        v.start(*names)
        if kind == "recover":
            more = until(lambda: "--confirm" in muster("recover", "--group", g)[1], 10, every=1)
            time.sleep(3)
            if more := more and "--confirm" in muster("recover", "--group", g)[1]: confirmed("recover", "--group", g)
        muster("status", "--wait", "60s", check=True)
    print(round, kind, g, more, file=sys.stderr)
p = subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
for line in p.stdout:
    if line.startswith("DO "):
        print(eval(line[3:]), file=p.stdin, flush=True)
    else:
        _, promise, what, right, seen = line.strip().split("\t")
        check(promise, what, right == "true", seen)
if p.wait():
    raise RuntimeError("the program failed")
finish()
