#!/usr/bin/env python3
"""SEED SECONDS [--shared] [--five]: zones go dark, with or without a power cut of the rest, also amid `site lose` and `site return`. No disk is restored, so no write may be lost."""
from estate import *
r, seconds = random.Random(int(sys.argv[1])), int(sys.argv[2])
f = Estate(2, shared="--shared" in sys.argv, count=5 if "--five" in sys.argv else 6)
load, T, rounds = Load(f, 8, 0.02), ("--timeout", "20s"), 0
def fail(why): f.show("status"); f.show("recover", "--all"); f.show("site", "status"); say(sh("grep '^s[ie]' fleet/fleet.toml")[1]); verdict(False, str(why))
def run(*a):
    rc, out = f.run(*a); say("  ", *a[:3], "->", rc, out[out.rfind("muster: "):][:500] if rc else "")
    return rc, out
def recover():
    for _ in range(2):
        out = f.run("recover", "--all")[1]
        if not (m := re.search(r"^\s+muster (.*--confirm \w+.*)", out, re.M)): return
        say("   plan:", re.findall(r"(?:Could be lost|Will be \w+)[^:]*:.{0,40}", out), m[1][24:]); run(*m[1].split(), *T); time.sleep(4)
def insist(*a):
    for _ in range(4):
        if run(*a, *T)[0] == 0: return
        recover()
    fail(f"{a} never succeeds")
def cut(dark):
    say("   power cut; dark:", dark); f.power_off(); f.boot(*[h for h in f.hosts if h not in (f.zone(dark) if dark else [])]); time.sleep(4)
def briefly(*a):
    p = f.background(*a); delay = r.random() * 3; time.sleep(delay); say("  ", *a, f"killed after {delay:.1f}", p.poll()); end(p)
def check(when):
    if not load.served(30) or load.jumps: fail((when, load.jumps))
while time.time() - began < seconds:
    z = r.choice(ZONES); rounds += 1; say("zone", z)
    if r.random() < .3: run("site", "drain", z)
    if r.random() < .4: cut(z)
    else: f.power_off(*f.zone(z)); time.sleep(3)
    if r.random() < .5: briefly("site", "lose", z); cut(z)
    insist("site", "lose", z); check("lost")
    if r.random() < .3: cut(z); insist("site", "lose", z); check("lost again")
    if r.random() < .3: cut(None); insist("site", "lose", z) if not load.served(8) else 0
    else: f.boot(*f.zone(z)); time.sleep(2)
    if r.random() < .6:
        briefly("site", "return", z); cut(None)
        if not load.served(12): say("   no restart, though every host is on")
    insist("site", "return", z); check("returned")
    if not f.healthy(40): fail("not healthy")
    sh("rm -rf 10.*/fleet/*/*/*.aside")
verdict(True, f"{rounds} rounds, {load.calls} writes")
