#!/usr/bin/env python3
"""SEED SECONDS [--upgraded]: some groups' disks go back across a move, a resize, a restore, a rotation or a site's loss. `recover --all` is killed or paused, and run again.
No key may be older than the snapshot unless a plan listed its hash slot, and none may change if no plan listed any loss."""
from estate import *
r, seconds = random.Random(int(sys.argv[1])), int(sys.argv[2])
f = Estate(3, binary=OLD if "--upgraded" in sys.argv else MUSTER)
if f.binary == OLD: f.binary = MUSTER; assert f.roll(MUSTER)
sh("cp -a fleet other", check=True)
keys, n, T = [f"k{i}" for i in range(120)], 0, ("--timeout", "25s")
def fail(why): f.show("status"); verdict(False, str(why))
def write():
    global n
    n += 1; c = Client(f)
    for k in keys:
        if (got := c("SET", k, n)) != "OK": fail(f"SET {k}: {got}")
    return n
def run(*a):
    rc, out = f.run(*a); say("  ", f.dir, *a, "->", rc, out[-700:] if rc else "")
    return rc, out
def chore():
    f.read(); groups = f.toml["groups"]; kind = r.choice(["move", "move", "resize", "resize", "restore", "operator", "routes", "none"])
    if kind == "move": a = r.randrange(12000); run("move", "--hash-slots", f"{a}-{a + 4000}", "--to", r.randrange(groups), *T)
    if kind == "resize": run("resize", "--groups", r.choice([g for g in (2, 3, 4) if g != groups]), "--linger", "1s", *T)
    if kind == "restore": sh("rm -rf b"); run("backup", "--to", "b"); run(*f.plan("restore", "--from", "b"))
    if kind in ("operator", "routes"): run("rotate", kind); run("move", "--finish"); sh("cp fleet/operator/* other/operator/")
    f.read()
rounds = 0
while time.time() - began < seconds:
    f.dir = "fleet"; rounds += 1; floor = write(); time.sleep(0.3)
    pids = [p for h in f.data_hosts for p in family(f.procs[h].pid)]
    [os.kill(p, signal.SIGSTOP) for p in pids]; sh("rm -rf s; mkdir s; cp -a --sparse=always --parents 10.*/fleet/data s/", check=True); [os.kill(p, signal.SIGCONT) for p in pids]
    for _ in range(r.choice([1, 1, 2])): chore(); write()
    back = [g for g in range(f.toml["groups"]) if r.random() < .7] or [0]; say("groups", back, "go back")
    f.power_off(*f.data_hosts)
    for g in back: sh(f"rm -rf 10.*/fleet/data/g{g}-s?; cd s && cp -a --parents */fleet/data/g{g}-s? ..")
    f.boot(*f.data_hosts); plans, paused, rough = "", [], r.random() < .8
    for attempt in range(12):
        if f.run("status", "--wait", "6s")[0] == 0: break
        out = f.run("recover", "--all")[1]
        if not (m := re.search(r"^\s+muster (.*--confirm \w+.*)", out, re.M)):
            advice = re.findall(r"(?m)^\s+muster ((?:move|resize|recover .*--aliases).*)", f.run("status")[1]); say("no plan:", out[-600:], advice)
            if advice: run(*advice[0].split(), *T)
            continue
        plans += out; words = m[1].split()
        say("\n".join(l[:170] for l in out.splitlines() if re.search(r"^Group|Could be|Deleted|Start empty|Moved again|Not heard", l)))
        if rough:
            rough = attempt < 3 and r.random() < .3; p = f.background(*words, *T); delay = r.random() * r.choice([.3, 1.5]); time.sleep(delay)
            how = r.choice([signal.SIGKILL] + [signal.SIGSTOP] * (f.dir == "fleet")); p.send_signal(how); say("  ", how.name, f"after {delay:.2f}")
            if how == signal.SIGSTOP: paused.append(p); f.dir = "other"
            if r.random() < .3: say("   power"); f.power_off(*f.data_hosts); f.boot(*f.data_hosts)
        else: run(*words, *T)
    else: fail("never healthy")
    f.read(); c = Client(f)
    listed = [range(int(a), int(b) + 1) for a, b in re.findall(r"Start empty: hash slots (\d+)-(\d+)", plans)]
    if not re.search(r"Could be lost: (?!nothing)|Moved again", plans): floor = n
    got = {k: c("GET", k) for k in keys}
    if bad := [(k, hash_slot(k), v) for k, v in got.items() if isinstance(v, Err) or int(v or 0) < floor and not any(hash_slot(k) in l for l in listed)]: fail((floor, n, len(bad), bad[:6]))
    write()
    for p in paused: p.send_signal(signal.SIGCONT); say("   woke ->", p.wait(90))
    if not f.healthy(30): fail("not healthy after the paused command woke")
    if bad := [(k, v) for k in keys if (v := c("GET", k)) != B(n)]: fail(("later", n, bad[:6]))
    sh("rm -rf 10.*/fleet/data/*/*.aside"); sh([MUSTER, "pull", "--dir", "other"])
verdict(True, f"{rounds} rounds")
