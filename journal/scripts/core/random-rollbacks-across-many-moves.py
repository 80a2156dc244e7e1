#!/usr/bin/env python3
"""SEED SECONDS [--one-by-one] [--far]: many moves of few hash slots, and then groups go back to different copies of their disks.
No key that some restored disk has may be lost, no ID applies twice, fences rise, a lost write is not `held`, and `status` ends healthy."""
from lib import *
import random
random.seed(int(sys.argv[1])); end = time.time() + int(sys.argv[2]); signal.alarm(int(sys.argv[2]) + 300)
f = Fleet(3).start(); data = sum(f.g, []); tags = [f.tag(n) for n in range(3)] + ["{t}", "{u}", "{v}"]; bad = []; writes = []; fence = {}; counts = {}
slot = lambda t: binascii.crc_hqx(t[1:-1].encode(), 0) % 16384
def check(n, ok, *text):
    counts[n] = counts.get(n, 0) + 1
    if not ok: bad.append(n); say("BROKEN", n, *text)
def owner(tag):
    found = wait(lambda: [l for g in f.g for l in [leader(g)] if l and not isinstance(call([l], "GET", tag, seconds=0), Err)], 40); check("one owner", len(found) == 1, tag, found)
    if not found: show("status"); verdict(False, "no owner")
    return found[0]
far = "--far" in sys.argv  # fewer copies and writes, and all groups go back
def write():
    for t in random.sample(tags, 2) if far else tags:
        for _ in range(60):
            try:
                l = owner(t); c = Conn(l.addr); c("CLIENT", "POSITIONS"); i = f"{int(time.time()*1000)}-{os.urandom(6).hex()}"; cmd = ["SESSION.CREATE", t + i, "o", "v", "ID", i]; r = c(*cmd)
                if type(r) is list: break
            except OSError as e: r = e
            time.sleep(.3)
        else: verdict(False, f"no write: {r}")
        check("fence", r[2][1] > fence.get(t, 0), t, r); fence[t] = r[2][1]
        writes.append(dict(tag=t, cmd=cmd, pos=r[1], reply=r[2], at=time.time(), group=l.n))
def mend():
    for n in range(8):
        if f.whole(4): return
        for which in [["--group", g] for g in random.sample(range(3), 3) if not f.g[g][0].ready()] if "--one-by-one" in sys.argv and n < 2 else [["--all"]]:
            confirm, out = plan(*which, quiet=True, seconds=0)
            if confirm:
                say(which, "\n".join(l[:170] for l in out.splitlines() if re.search("^Group|Deleted|Start empty|Older|Round|Goes on", l)))
                c, o = muster(*confirm, "--timeout", "40s"); say("confirmed:", c, o * bool(c))
    show("status"); verdict(False, "the fleet cannot be mended")
while time.time() < end and not bad:
    snaps = []; writes.clear()
    for step in range(random.randint(4, 9) + 4 * far):
        write()
        if not snaps or random.random() < (.1 if far else .25):
            snaps.append((time.time(), {t: owner(t).n for t in tags})); time.sleep(.7); snapshot(data, f"s{len(snaps) - 1}"); say("snapshot", len(snaps) - 1)
        t = random.choice(tags); was = owner(t).n; to = random.choice([n for n in range(3) if n != was])
        c, o = muster("move", "--key", t, "--to", to); say("move", slot(t), was, "->", to); check("move", c == 0, o)
    write(); time.sleep(.5); now = {t: owner(t).n for t in tags}
    back = {n: random.randrange(len(snaps)) for n in random.sample(range(3), 3 if far else random.choice([2, 3, 3]))}; down = sum((f.g[n] for n in back), []); say("back", back)
    kill(down)
    for n, s in back.items(): put_back(f.g[n], f"s{s}")
    start(down); latched(down, 15); mend()
    for w in writes:
        t = w["tag"]; g = f.g[owner(t).n]
        safe = time.time() if now[t] not in back else max([snaps[s][0] for n, s in back.items() if snaps[s][1][t] == n], default=0)
        there = call(g, "EXISTS", w["cmd"][1]); p = call(g, "SESSION.POSITION", w["pos"], slot(t)); r = call(g, *w["cmd"]); p = p.decode() if type(p) is bytes else p
        what = f"hash slot {slot(t)} saved by group {w['group']} at {w['at']-BEGAN:.1f}, now in {g[0].n}: {there} {p} {r}"
        check("kept", there == 1 or w["at"] > safe, what); check("held", there or p != "held", what); check("lost", not there or p != "lost", what)
        check("once", r == w["reply"] or str(r).startswith("TOOLATE"), what); check("same owner", g[0].n == now[t], what)
    c, out = muster("status", "--wait", "25s"); check("status", c == 0, out); sh("rm -rf s[0-9]*")
verdict(not bad, f"broken: {set(bad)}; checks: {counts}")
