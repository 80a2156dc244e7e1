#!/usr/bin/env python3
"""SEED SECONDS [--shared] [--faults] [--only=a,b]: commands are killed or paused at random, and run again, at times from another folder.
With --faults a host, or every host, also loses power at that moment. Each chore must end in a healthy fleet with every write."""
from estate import *
r, seconds = random.Random(int(sys.argv[1])), int(sys.argv[2])
f = Estate(2, shared="--shared" in sys.argv, secure=True)
sh("cp -a fleet other", check=True)
Writer(Client(f), 5, edges=False).run(300); fill(Client(f), 300, 4000, 300); time.sleep(1.5)
state = lambda: {k: v for k, v in dump(Client(f), False).items() if not re.fullmatch(rb"n\d+", k)}
before, load, took, paused, notes = state(), Load(f, 12, 0.1), {}, [], []
def fail(why):
    f.show("status"); verdict(False, f"{why} {notes}")
def run(*args, again=True):
    out = f.run(*args, timeout=150)
    say("  ", f.dir, *args, "->", out[0], out[1][-600:] if out[0] else "")
    return out
def share(source):
    sh(f"rm -rf {other(source)}/operator && cp -a {source}/operator {other(source)}/")
other = lambda d: "other" if d == "fleet" else "fleet"
def rough(*args, anywhere=True, done=None):
    kind = " ".join(map(str, args[:3 if args[0] == "rotate" else 2]))
    start = time.time()
    if kind in took:
        log = f"c{time.time()}.log"
        p, delay = f.background(*args, log=log), r.random() ** 1.5 * took[kind]
        time.sleep(delay)
        how = r.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGINT] + [signal.SIGSTOP] * 2 * anywhere)
        p.send_signal(how)
        say("  ", f.dir, *args, how.name, f"after {delay:.3f}", p.poll())
        if "--faults" in sys.argv and r.random() < .4:
            hosts = list(f.procs) if r.random() < .4 and len(f.procs) == len(f.hosts) else [r.choice(list(f.procs))] if len(f.procs) == len(f.hosts) else []
            if hosts: say("   power", hosts if len(hosts) == 1 else "all"); f.power_off(*hosts); f.boot(*hosts); time.sleep(5)
        if how == signal.SIGSTOP and p.poll() is None: paused.append((p, log)); f.dir = other(f.dir)
        else:
            if p.wait(60) == 0 and (how != signal.SIGINT or args[0] in ("restore", "backup")): return
            if anywhere and r.random() < .4: f.dir = other(f.dir)
    for attempt in range(4):
        rc, out = run(*args)
        if rc == 0 or done and re.search(done, out): break
        if "merges them" in out and run("apply")[0]: run("apply", "--keep", "theirs")
        notes.append((round(time.time() - began), kind)); time.sleep(5)
    else:
        fail(f"{args} never succeeds")
    took.setdefault(kind, min(time.time() - start, 8))
def wake():
    while paused:
        p, log = paused.pop(); p.send_signal(signal.SIGCONT)
        try: p.wait(70)
        except subprocess.TimeoutExpired: end(p)
        say("   woke", p.args[1:], p.returncode, open(log).read()[-500:])
T = ("--timeout", "25s")
def plain(*args):
    for _ in range(3):
        if run(*args)[0] == 0: return
        time.sleep(5)
    fail(f"{args} fails")
def then(*args, **kw):
    plain(*args) if paused else rough(*args, **kw)
def resize():
    rough("resize", "--groups", r.choice([n for n in (1, 2, 3, 4) if n != f.toml["groups"]]), "--linger", "1s", *T)
def move():
    a = r.randrange(12000); rough("move", "--hash-slots", f"{a}-{a + 4000}", "--to", r.randrange(f.toml["groups"]), *T)
    then("move", "--hash-slots", f"{a}-{a + 2000}", "--to", r.randrange(f.toml["groups"]), *T)
def drain():
    z = r.choice(ZONES + f.hosts[:2]); rough("site", "drain", z, *T); wake(); rough("site", "return", z, *T)
def lose():
    z = r.choice(ZONES); hosts = f.zone(z); f.power_off(*hosts); time.sleep(4); rough("site", "lose", z, *T)
    if not load.served(): fail("no service without " + z)
    if r.random() < .4: sh("rm -rf " + " ".join(h + "/fleet/data/*" for h in hosts))
    f.boot(*hosts); time.sleep(2); then("site", "return", z, *T)
def swap():
    old = r.choice(f.hosts); n = int(old.split(".")[-1]); swap.n += 10
    new = f"10.9.0.{swap.n + n % 10}"; sh(f"ip addr add {new} dev lo")
    rough("host", "add", zoned([new])[0], *["--for-witnesses"] * (old in f.witness_hosts), anywhere=False)
    if f.dir != "fleet": sh(f"cp other/hosts/{new}.join fleet/hosts/")
    f.hosts.append(new); f.install(MUSTER, new); f.boot(new); time.sleep(1)
    if old in f.witness_hosts: f.witness_hosts.append(new)
    gone = r.random() < .5
    if gone: f.power_off(old); time.sleep(4)
    rough("host", "remove", old, *["--gone"] * gone, *T, done="no host|not a host")
    if not gone: f.power_off(old)
    f.hosts.remove(old); then("rebalance", *T)
swap.n = 20
def restart(): rough("restart", "--watch", "1s", *T)
def keys():
    for s in r.choice(["certificates", "authority begin,authority switch,authority finish", "password begin,password finish", "routes", "hints", "operator"]).split(","):
        rough("rotate", *s.split(), anywhere=False)
    share(f.dir)
    if s == "operator": plain("move", "--finish")
def restore():
    global load
    load.stop()
    if load.jumps: fail(load.jumps)
    sh("rm -rf b"); rough("backup", "--to", "b", anywhere=False, done="not empty"); sh([MUSTER, "verify", "--from", "b"], check=True)
    rough(*f.plan("restore", "--from", "b"), *T, done="finished already|not the plan")
    last, c = load.last, Client(f)
    if any(not 0 <= int(c("GET", k) or 0) - n <= 1 for k, n in last.items()): fail("the restore lacks writes")
    [c("DEL", k) for k in last]; time.sleep(5); load = Load(f, 12, 0.1); load.served()
chores = [resize, resize, move, drain, lose, swap, restart, keys, keys, restore]
for a in sys.argv:
    if a.startswith("--only="): chores = [globals()[n] for n in a[7:].split(",")]
count = 0
while time.time() - began < seconds:
    chore = r.choice(chores); say(chore.__name__); chore(); wake(); count += 1
    if not f.healthy(40): fail("not healthy after " + chore.__name__)
    run("pull"); f.read()
    if not load.served() or load.jumps: fail(f"load {load.jumps} {load.errors}")
    if (d := differences(before, state(), 3_000_000)): fail(d[:5])
verdict(True, f"{count} chores {load.errors} {notes}")
