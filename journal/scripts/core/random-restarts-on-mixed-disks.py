#!/usr/bin/env python3
"""random-restarts-on-mixed-disks.py SEED SECONDS: counters are raised exactly once. Two voters of each witness lag, the power fails,
and two others of each go back in time. Each data disk is the latest, milliseconds old, older, or empty, and roll calls are interrupted.
A group that does not restart gets its latest disks. No recover is run, so no counter may ever fall."""
from lib import *
import random
R = random.Random(int(sys.argv[1])); end = time.time() + int(sys.argv[2]); signal.alarm(int(sys.argv[2]) + 400)
f = Fleet(2); sh("""sed -i 's/^superseded_storage = .*/superseded_storage = "rebuild"/' fleet/fleet.toml""", check=True); muster("apply", timeout=20)
f.start(); data = sum(f.g, []); tags = ["{t%d}" % i for i in range(8)]; bad, counts, snaps = [], {}, []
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
def pause(vs, sig=signal.SIGSTOP):
    for v in vs: v.signal(sig)
need(served(20), "no service"); snapshot(data, "older"); outcomes = {}
while time.time() < end and not bad:
    back = []
    for w in f.w: vs = R.sample(w, 5); pause(vs[:R.choice([0, 2])]); back += vs[2:2 + R.choice([0, 1, 2])]
    for g in f.g: pause(R.sample(g, R.choice([0, 1, 2])))
    served(5); back and snapshot(back, "recent"); served(5)
    if R.random() < .4: pause(R.choice(f.w)); time.sleep(R.uniform(0, .3))
    snapshot(data, "recent"); time.sleep(R.choice([0, .001, .003, .01, .03])); pause(data); kill(f.all); snapshot(data, "latest"); back and put_back(back, "recent")
    disks = {v: R.choice(["recent"] * 6 + ["latest", "older", "empty"]) for v in data}; say(*disks.values(), back)
    for v, d in disks.items(): wipe([v]) if d == "empty" else put_back([v], d)
    start(R.sample(f.all, len(f.all)))
    for _ in range(R.choice([0, 2, 5])): time.sleep(R.uniform(.2, 1.2)); vs = R.sample(data, R.randint(1, 6)); kill(vs); start(vs)
    for g in f.g:
        wait(lambda: latched(g, 0) or f.whole(0, g), 30); how = "latched" if latched(g, 0) else "served"; outcomes[how] = outcomes.get(how, 0) + 1
        if how == "latched": say(g[0].brief()); kill(g); put_back(g, "latest"); start(g)
    check("4 22 34 218", f.whole(60) and served(30))
    if bad: show("status"); [say(v.brief()) for v in f.all]
    if R.random() < .5: sh("rm -rf older-*"); snapshot(data, "older")
    sh("rm -rf recent-* latest-*")
verdict(not bad, f"broken: {set(bad)}; checks: {counts}; {outcomes}")
