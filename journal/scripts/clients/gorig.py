"""Runs a part of a Go program beside a fleet, and makes the faults that it asks for."""
from lib import *
import random

def mend():
    v.start(*[n for g in range(toml()["groups"]) for n in five(f"g{g}") if n not in v])
    muster("status", "--wait", "60s", check=True)

def faults():
    for fault in "kill stop grow down shrink freeze move move kill grow stop shrink move down".split():
        g = random.randrange(3)
        if fault == "kill": v.kill(leader(g))
        if fault == "down": v.kill(*five(f"g{g}"))
        if fault in ("stop", "freeze"):
            names = [leader(g)] if fault == "stop" else five(f"g{g}")
            v.send(signal.SIGSTOP, *names); time.sleep(4); v.send(signal.SIGCONT, *names)
        if fault in ("grow", "shrink"): resize(v, 5 if fault == "grow" else 3)
        if fault == "move": muster("move", "--hash-slots", "0-900", "--to", g)
        time.sleep(1); mend(); time.sleep(1)

def move_voters():
    for slot, name in enumerate(five("g0")):
        v.kill(name, sig=signal.SIGTERM)
        v[name] = spawn([MUSTER, "serve", "--group", 0, "--slot", slot, "--port", 8000 + 3 * slot], name + ".log")
        time.sleep(3)

def step(name):
    """Group 2 has the sessions at first."""
    if name == "backup": muster("backup", "--to", "backup", check=True)
    if name == "restore": confirmed("restore", "--from", "backup")
    if name == "move": muster("move", "--hash-slots", "14000-16383", "--to", 1, check=True)
    if name == "return": muster("move", "--hash-slots", "14000-16383", "--to", 2, check=True)
    if name == "anchor": muster("move", "--key", Cluster().anchors()[2], "--to", 1, check=True)
    if name.isdigit(): resize(v, int(name))
    if name == "restart": v.kill(*[n for n in v if n[0] == "g"]); mend()
    if name.startswith("copy"):
        v.kill(*five("g" + name[-1])); sh(f"mkdir old; cp -a fleet/data/g{name[-1]}-s? old/", check=True); mend()
    if name.startswith("recover"):
        g = name[-1]
        v.kill(*five("g" + g)); sh(f"rm -rf fleet/data/g{g}-s?; cp -a old/* fleet/data/", check=True); v.start(*five("g" + g))
        until(lambda: "--confirm" in muster("recover", "--group", g)[1], 40, "a plan", 1); time.sleep(3)
        confirmed("recover", "--group", g)
    time.sleep(1.5)

def run(part, groups=3, *flags, source="goclient"):
    global v
    program = build(source, *["-race"] * ("--race" in sys.argv))
    init(groups, *flags)
    v = Voters().form()
    p = subprocess.Popen([program, part] + sys.argv[2:3] + ["--control"] * CONTROL, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, group=4242)
    for line in p.stdout:
        if line.startswith("DO "):
            print(str(eval(line[3:])).replace("\n", " "), file=p.stdin, flush=True)
        else:
            _, promise, what, right, seen = line.strip().split("\t")
            check(promise, what, right == "true", seen)
    if p.wait():
        raise RuntimeError("the program failed")
    finish()
