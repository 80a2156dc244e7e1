#!/usr/bin/env python3
"""random-rollbacks-under-load.py SEED SECONDS: counters are raised exactly once, amid moves, witnesses that are away, stutter or are rebuilt,
power cuts, and data disks that go back by milliseconds or by many moves. Groups are recovered together or one by one, or get their latest disks again.
A counter may fall only after a confirmed plan on old disks, and below its value in those only if a plan names its hash slot."""
from lib import *
import random
R = random.Random(int(sys.argv[1])); end = time.time() + int(sys.argv[2]); signal.alarm(int(sys.argv[2]) + 400)
f = Fleet(3).start(); data = sum(f.g, []); tags = ["{t%d}" % i for i in range(8)]; bad, counts, snaps = [], {}, []
slot = lambda t: binascii.crc_hqx(t[1:-1].encode(), 0) % 16384
acked, floor, beat, fence, where = ({t: x for t in tags} for x in (0, None, 0, 0, data[0].addr))
def check(n, ok, *text):
    counts[n] = counts.get(n, 0) + 1
    if not ok: bad.append(n); say("BROKEN", n, *text)
def new_id(): return f"{int(time.time() * 1000)}-{os.urandom(6).hex()}"
def client(t):
    c = None
    def do(*cmd):
        nonlocal c
        while True:
            try: c = c or Conn(where[t], 4); r = c(*cmd)
            except OSError: r = Err("DOWN")
            if not isinstance(r, Err) or r.split()[0] not in ("DOWN", "MOVED", "TRYAGAIN", "CLUSTERDOWN", "UNKNOWN"): return r
            c, where[t] = None, r.split()[2] if r.startswith("MOVED") and random.random() < .9 else random.choice(data).addr; time.sleep(.03)
    def saw(n, began):
        check("1 2 28 40 105", n == acked[t] or floor[t] is not None and floor[t] <= n <= acked[t], t, slot(t), "has", n, "after", acked[t], "and may fall to", floor[t], where[t])
        acked[t] = n
    while True:
        began = time.time(); r = do("ONCE", new_id(), "INCR", t)
        if isinstance(r, Err):
            check(114, r.startswith("TOOLATE") and began < recovered + 8, t, r); time.sleep(.3)
            n = int(do("GET", t) or 0); saw(min(n, acked[t]), began); check(115, n <= acked[t] + 1, t, n); acked[t] = n; continue
        saw(r - 1, began); acked[t] = r
        if random.random() < .05: c, where[t] = None, random.choice(data).addr
        saw(int(do("GET", t) or 0), began)
        r = do("SESSION.PUT", t + "s", "v" * (70000 if random.random() < .01 else 9)); check(37, r[0] > fence[t], t, r, fence[t]); fence[t] = r[0]
        beat[t] = began; time.sleep(.02)
recovered = 0
for t in tags: threading.Thread(target=client, args=[t], daemon=True).start()
def served(seconds):
    now = time.time(); return wait(lambda: min(beat.values()) > now, seconds)
def snap():
    state = dict(acked); snapshot(data, f"s{len(snaps)}"); snaps.append(state); say("snapshot", len(snaps) - 1)
def pause(vs, sig=signal.SIGSTOP):
    for v in vs: v.signal(sig)
def mend(old):
    global recovered
    for n in range(16):
        if f.whole(4): return
        scope = ["--group", R.randrange(3)] if n < 6 and R.random() < .5 else ["--all"]
        confirm, out = plan(*scope, quiet=True, seconds=0)
        if m := not confirm and re.search(r"muster (recover .*--side [\w-]+)", out): confirm, out = plan(*m[1].split()[1:], quiet=True, seconds=0)
        if m := not confirm and re.search(r"^\s+muster (recover .*--dead w\d(,w\d)?)$", out, re.M): confirm, out = plan(*m[1].split()[1:], quiet=True, seconds=0)
        if not confirm: muster("replace", "--all", "--timeout", "5s"); continue
        say("plan", *scope, "\n" + "\n".join(l[:170] for l in out.splitlines() if re.search("would seat|Could be|Deleted|Start empty|Moved again|Will be|Goes on|--dead|left out", l)))
        named = [(int(a), int(b or a)) for l in out.splitlines() if "Start empty" in l for a, b in re.findall(r"(\d+)-(\d+)", l)]
        for t in tags if old else []:
            floor[t] = 0 if floor[t] == 0 or any(a <= slot(t) <= b for a, b in named) else min(s[t] for s in old)
        recovered = float("inf")
        if n < 4 and R.random() < .25:
            muster(*confirm, timeout=R.uniform(.2, 1.2)); say("command killed")
            if R.random() < .5: g = R.choice(f.g); kill(g); start(g); say("and group", g[0].n)
        else: c, o = muster(*confirm, "--timeout", "12s"); say("confirmed:", c, o[-300:] * bool(c))
        recovered = time.time() + 5
    show("status"); verdict(False, "the fleet cannot be mended")
need(served(20), "no service")
while time.time() < end and not bad:
    away = R.choice(f.w) if R.random() < .45 else None
    for step in range(R.randint(2, 5)):
        if away and step == 1: pause(away); say("witness", away[0].n, "is away")
        time.sleep(.2)
        if not snaps or R.random() < .3: snap(); continue
        t, to = R.choice(tags), R.randrange(3); p = spawn([MUSTER, "move", "--key", t, "--to", str(to), "--timeout", "45s"], "move.log")
        if R.random() < .3: time.sleep(R.uniform(.05, .4)); snap()
        say("move", t, slot(t), "to", to, p.wait())
    t, to = R.choice(tags), R.randrange(3); mover = R.random() < .5 and spawn([MUSTER, "move", "--key", t, "--to", str(to)], "move.log")
    if mover: say("amid a move of", t, slot(t), "to", to); time.sleep(R.uniform(.05, .4))
    if R.random() < .4: snap(); time.sleep(R.choice([0, .002, .01, .05]))
    back = R.sample(f.g, R.choice([0, 0, 1, 2, 3, 3])); ws = R.sample(f.w, R.choice([0, 0, 1, 1, 2]))
    down = sum([g for g in f.g if g in back or R.random() < .6] + ws, []); kill(down); mover and mover.kill(); old = []
    say("killed", sorted({v.name[:2] for v in down}))
    for g in back:
        n = max(0, len(snaps) - R.choice([1, 1, 1, 2, 3])); sh("rm -rf latest-g%d*" % g[0].n); snapshot(g, "latest"); put_back(g, f"s{n}"); old += snaps[n:]; say("group", g[0].n, "goes back to", n)
    for w in ws: n = R.choice([0, 2, 3, 5]); wipe(R.sample(w, n)); say("witness", w[0].n, "loses", n)
    if away: pause(away, signal.SIGCONT)
    start(down)
    if back and not ws and R.random() < .3 and not f.whole(6):
        for g in back:
            if latched(g, 1): kill(g); put_back(g, "latest"); start(g); say("group", g[0].n, "has its latest disks")
    mend(old)
    if not served(30): check("34 134", False, [(t, slot(t)) for t in tags if beat[t] < time.time() - 25]); show("status"); show("move", "--finish"); say("served:", served(15)); break
    for t in tags:
        for s in snaps: s[t] = min(s[t], s[t] if floor[t] is None else floor[t])
        floor[t] = None
    c, out = muster("status", "--wait", "15s")
    for word, cure in ("--finish", ("move", "--finish")), ("--aliases", ("recover", "--all", "--aliases")):
        if c and word in out: say(*cure, muster(*cure)[0]); c, out = muster("status", "--wait", "15s")
    check("34 220", c == 0, out); sh("rm -rf " + " ".join(f"s{n}-*" for n in range(len(snaps) - 3)) + " latest-*")
verdict(not bad, f"broken: {set(bad)}; checks: {counts}")
