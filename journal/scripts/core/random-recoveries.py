#!/usr/bin/env python3
"""random-recoveries.py SEED SECONDS: moves, rollbacks, witnesses in doubt or rebuilt, and recoveries, some of them killed halfway.
After each: one owner for each hash slot; no loss unless a plan listed one; no ID applies twice; fences rise; a lost write is not `held`."""
from lib import *
import random
random.seed(int(sys.argv[1])); end = time.time() + int(sys.argv[2]); signal.alarm(int(sys.argv[2]) + 300)
f = Fleet(3).start(); data = sum(f.g, []); tags = ["{t%d}" % i for i in range(6)]; bad = []; writes = []; fence = {}; snaps = []; counts = {}
def check(n, ok, *text):
    counts[n] = counts.get(n, 0) + 1
    if not ok: bad.append(n); say("BROKEN", n, *text)
def new_id(): return f"{int(time.time()*1000)}-{os.urandom(6).hex()}"
def owner(tag):
    def look():
        return [l for g in f.g for l in [leader(g)] if l and not isinstance(call([l], "GET", tag, seconds=0), Err)]
    found = wait(look, 40); check("134 102", len(found) == 1, tag, found)
    if not found: show("status"); verdict(False, "no owner")
    return found[0]
def write():
    for t in tags:
        for _ in range(60):
            try:
                l = owner(t); c = Conn(l.addr); c("CLIENT", "POSITIONS"); i = new_id(); cmd = ["SESSION.CREATE", t + i, "o", "v", "ID", i]; r = c(*cmd)
                if type(r) is list: break
            except OSError: pass
            time.sleep(.3)
        else: verdict(False, f"no write: {r}")
        check(37, r[2][1] > fence.get(t, 0), t, r); fence[t] = r[2][1]
        writes.append(dict(tag=t, cmd=cmd, pos=r[1], reply=r[2], at=time.time(), group=l.n, lost=False))
def audit(safe_before):
    for t in tags:
        g = f.g[owner(t).n]
        for w in [w for w in writes if w["tag"] == t][-25:]:
            there = call(g, "EXISTS", w["cmd"][1]); p = call(g, "SESSION.POSITION", w["pos"], binascii.crc_hqx(t[1:-1].encode(), 0) % 16384); r = call(g, *w["cmd"])
            what = f"{w['cmd'][1]} saved by group {w['group']} at {w['at']-BEGAN:.1f}, now in {g[0].n}"
            p = p.decode() if type(p) is bytes else p
            check(28, there or w["lost"] or w["at"] > safe_before, what); check(63, there or p != "held", what); check(70, not there or p != "lost" or safe_before < time.time() or any(x["lost"] for x in writes), what)
            check("115 116", r == w["reply"] or str(r).startswith("TOOLATE"), what, r); w["lost"] |= not there
def mend():
    text = ""
    for n in range(10):
        if f.whole(4): return text
        confirm, out = plan("--all", quiet=True, seconds=0)
        if m := not confirm and re.search(r"muster (recover .*--side \w+)", out): confirm, out = plan(*m[1].split()[1:], quiet=True)
        if confirm:
            text += out; say("plan:\n" + "\n".join(l[:150] for l in out.splitlines() if re.search("would seat|Could be|Deleted|Start empty|Moved again|Will be|Goes on", l)))
            if n < 3 and random.random() < .3:
                muster(*confirm, timeout=random.uniform(.3, 1.5)); say("command killed")
                if random.random() < .5: g = random.choice(f.g); kill(g); start(g); say("and group", g[0].n)
            else: c, o = muster(*confirm, "--timeout", "25s"); say("confirmed:", c, o * bool(c))
        else: muster("replace", "--all", "--timeout", "10s")
    show("status"); verdict(False, "the fleet cannot be mended")
while time.time() < end and not bad:
    for _ in range(random.randint(2, 4)):
        write()
        if not snaps or random.random() < .4: snaps.append(time.time()); time.sleep(.3); snapshot(data, f"s{len(snaps)}"); say("snapshot", len(snaps))
        else: t, to = random.choice(tags), random.randrange(3); say("move", t, "from", owner(t).n, "to", to, muster("move", "--key", t, "--to", to)[0])
    write(); back = random.sample(f.g, random.choice([0, 1, 2, 3, 3])); down = sum([g for g in f.g if g in back or random.random() < .3], [])
    ws = random.sample(f.w, random.choice([0, 0, 0, 1, 2])); mover = None
    if random.random() < .4:
        t, to = random.choice(tags), random.randrange(3); say("amid a move of", t, "to", to); mover = spawn([MUSTER, "move", "--key", t, "--to", str(to)], "move.log"); time.sleep(random.uniform(.05, .5))
    down += sum(ws, []); kill(down); mover and mover.kill(); oldest = float("inf")
    for g in back:
        n = max(1, len(snaps) - random.choice([0, 0, 0, 1, 2])); put_back(g, f"s{n}"); oldest = min(oldest, snaps[n - 1]); say("group", g[0].n, "goes back to", n)
    for w in ws: n = random.choice([2, 2, 3]); wipe(random.sample(w, n)); say("witness", w[0].n, "loses", n)
    start(down); text = mend()
    audit(0 if "Start empty" in text or "Deleted" in text or "Goes on" in text else oldest if "any write" in text or re.search("lost: every", text) else float("inf"))
    c, out = muster("status", "--wait", "15s")
    if c and "--aliases" in out: muster("recover", "--all", "--aliases"); c, out = muster("status", "--wait", "20s")
    check("34 220", c == 0, out); sh(f"rm -rf s{len(snaps) - 3}-*")
verdict(not bad, f"broken: {set(bad)}; checks: {counts}; {sum(w['lost'] for w in writes)} of {len(writes)} writes were given up")
