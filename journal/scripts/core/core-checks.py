#!/usr/bin/env python3
"""core-checks.py CASE: one fleet, and some promises of the core. A ledger of unique pushes runs beside most."""
from lib import *
import itertools, random
bad = []
def check(n, ok, text=""):
    say("held  " if ok else "BROKEN", n, str(text)[:700]); ok or bad.append(n)
def new_id(): return f"{int(time.time()*1000)}-{os.urandom(6).hex()}"
class Ledger:
    def __init__(s, voters, tag=""):
        s.voters, s.key, s.saved, s.times, s.on = voters, tag + "ledger" + new_id(), [], [], True
        s.t = threading.Thread(target=s.run, daemon=True); s.t.start()
    def run(s):
        for i in itertools.count():
            if not s.on: return
            if type(call(s.voters, "ONCE", new_id(), "RPUSH", s.key, i, seconds=1, timeout=.5)) is int: s.saved.append(i); s.times.append(time.time())
            time.sleep(.02)
    def end(s, n):
        s.on = False; s.t.join(); r = call(s.voters, "LRANGE", s.key, 0, -1, seconds=30)
        got = [] if isinstance(r, Err) else list(map(int, r))
        check(n, s.saved and set(s.saved) <= set(got) and len(set(got)) == len(got), f"ledger: {len(s.saved)} saved, {len(got)} read")
def asides(v): return glob.glob(v.data + "/*.aside")
def twin(v, host, data, port=9000): return Voter(v.kind, v.n, v.slot, f"{host}:{port + 3 * v.slot}", data, "twin-" + v.name)
def briefs(vs): return "\n".join(v.brief() for v in vs)
def volume(v):
    sh(f"truncate -s 2G {v.name}.img && mkfs.ext4 -q {v.name}.img && mkdir {v.name}.vol && mount -o loop {v.name}.img {v.name}.vol", check=True)
    v.data = f"{TMP}/{v.name}.vol/d"
def disks():
    f = Fleet(1); g = f.g[0]
    for v in g: volume(v)
    f.start(); L = Ledger(g); time.sleep(2); v = leader(g)
    sh(f"fsfreeze -f {v.name}.vol", check=True); t = time.time()
    try:
        moved = leader([x for x in g if x is not v], 20); check(194, moved, f"stalled disk: new leader in {time.time()-t:.1f} s")
        w = wait(lambda: v.status().get("state") == "waiting", 25); check(190, w and not v.ready(), f"{time.time()-t:.1f} s " + v.brief())
        out = muster("status")[1]; check(190, f"slot {v.slot}" in out, out[-400:])
    finally: sh(f"fsfreeze -u {v.name}.vol")
    check(190, f.whole(30), "serves again")
    v = leader(g); nft(*cut([v.host], hosts(f.w[0]))); t = time.time()
    check(194, leader([x for x in g if x is not v], 20), f"alone cut from witnesses: {time.time()-t:.1f} s"); nft(); f.whole(30)
    for sig in signal.SIGTERM, signal.SIGKILL, signal.SIGSTOP:
        time.sleep(12); v = leader(g); t = time.time(); v.signal(sig)
        wait(lambda: any(x.status().get("role") == "leader" for x in g if x is not v), 10, .005); d = time.time() - t
        check(193, d < (.9 if sig == signal.SIGSTOP else .3), f"{sig.name}: {d*1000:.0f} ms"); v.stop(); v.start(); f.whole(30)
    for how in "links", "same":
        v = g[1]; how == "links" and sh(f"cp -al {v.data} {v.data}2")
        c = twin(v, v.host, v.data + "2" * (how == "links")).start(); time.sleep(4); check(185, not c.ready() and v.ready(), c.brief()); c.stop()
        kill(g); start(g[:3]); check(185, f.whole(30, g[:3]), "restarts with that disk among three"); start(g[3:]); f.whole(30)
    time.sleep(3); kill(g)
    for v in g[:3]:
        for p in glob.glob(v.data + "/*/*.open"):
            b = open(p, "rb").read().rstrip(b"\0"); h = open(p, "r+b"); h.seek(len(b) // 2); h.write(b"garbage!"); h.close()
    start(g); check(187, latched(g), g[0].brief()); text = recover("--group", 0); check(207, wait(lambda: all(map(asides, g[:3])), 10), "damaged logs set aside")
    L.end("1 28 185 187")
def fenced_by_recover():
    f = Fleet(2).start(); g = f.g[0]; k = f.tag(0) + "k"; save(g, [k]); time.sleep(1)
    old, rest = g[:3], g[3:]; new = [twin(v, f"10.9.0.{6+i}", f"{TMP}/n{i}") for i, v in enumerate(old)]; ws = hosts(sum(f.w, []))
    snapshot(old)
    for v, c in zip(old, new): os.rename("old-" + v.name, c.data)
    for how in "drop", "meta l4proto tcp reject with tcp reset":
        nft(*cut(hosts(old), hosts(rest + new) + ws, how)); start(c for c in new if not c.p)
        check(197, not wait(lambda: any(v.ready() for v in new), 12), how + " " + new[0].brief())
    for v in old: v.signal(signal.SIGSTOP)
    need(recover("--group", 0), "no recovery"); save(new + rest, [k], "new"); nft(*cut(hosts(old), hosts(rest + new)))
    for v in old: v.signal(signal.SIGCONT)
    r = call(old, "GET", k, seconds=15); check(124, isinstance(r, Err) and not any(v.ready() for v in old), r)
    nft(); time.sleep(12); check("124 201", call(new + rest, "GET", k) == b"new", briefs(old))
def rollback():
    f = Fleet(2).start(); a, b = f.g; keys = [f.tag(0) + str(i) for i in range(20)]; save(a, keys); snapshot(a + b); both = a + b
    fence = call(a, "SESSION.CREATE", f.tag(0) + "s", "o", "v")[1]; snapshot(both, "s2")
    muster("move", "--key", f.tag(0), "--to", 1, check=True); i = new_id(); call(b, "ONCE", i, "INCR", f.tag(0) + "n")
    top = call(b, "SESSION.HANDOVER", f.tag(0) + "s", fence, "p"); time.sleep(2)
    kill(both); put_back(both, "s2"); start(both); check(23, latched(both)); recover("--all")
    check("28 134", missing(both, keys) == 0, "the move is made again"); r = call(both, "ONCE", i, "INCR", f.tag(0) + "n"); check(116, "TOOLATE" in str(r), r)
    r = call(both, "SESSION.HANDOVER", f.tag(0) + "s", fence, "q"); check(37, r[1] > top[1], (top, r)); time.sleep(2)
    kill(a); put_back(a); start(a); latched(a); text = recover("--group", 0); check(206, "Deleted" in text and missing(both, keys) == 0); check(207, wait(lambda: any(map(asides, a)), 10), list(map(asides, a)))
    kill(b); put_back(b); start(b); latched(b); text = recover("--group", 1); check(206, "Start empty" in text, missing(both, keys))
    f.whole(30); kill(both); wipe(both); start(both); c, out = show("form", "--timeout", "10s"); check("212 30", c and not any(v.ready() for v in both))
    kill(f.all); wipe(f.all); start(f.all); c, out = show("form", "--timeout", "10s"); check(212, c and not any(v.ready() for v in both))
def replace_all():
    f = Fleet(2).start(); a, b = f.g; L = Ledger(a, f.tag(0)); vs = [a[1], b[2], f.w[0][1]]; snapshot(vs + [a[3]]); kill(vs); start(vs); f.whole(30)
    kill(vs); put_back(vs); start(vs); c = twin(a[3], "10.9.0.7", f"{TMP}/old-{a[3].name}").start()
    need(wait(lambda: all(v.status().get("state") == "refused" for v in vs + [c]), 20), "not refused")
    code, _ = show("replace", "--all"); check("213 18", code == 0 and f.whole(20) and not c.ready()); check(207, wait(lambda: all(map(asides, vs)), 10))
    show("replace", "--group", 0, "--slot", 3, "--with", c.addr); check(213, c.ready() and wait(lambda: a[3].status().get("state") == "refused", 20), a[3].brief())
    kill([b[2]]); put_back([b[2]]); start([b[2]]); time.sleep(3)
    for v in b[:2]: v.signal(signal.SIGSTOP)
    time.sleep(4); check(213, show("replace", "--all", "--timeout", "10s")[0] != 0, "a skipped group fails it"); L.end(1)
def witnesses_back():
    f = Fleet(2).start(); g = f.g[0]; L = Ledger(g, f.tag(0)); ws = sum(f.w, [])
    for between in False, True:
        back = ws + random.sample(g, 2); n = str(between); time.sleep(2); snapshot(back, n); time.sleep(3)
        if between: kill(g); start(g); f.whole(30); time.sleep(2)
        kill(f.all); put_back(back, n); start(f.all)
        r = call(g, "GET", f.tag(0), seconds=25); say(r, briefs(g))
        if isinstance(r, Err): recover("--group", 0)
    L.end(219)
def doubt(groups=2):
    f = Fleet(groups).start(); Ls = [Ledger(g, f.tag(n)) for n, g in enumerate(f.g)]; data = sum(f.g, [])
    for n in range(5):
        time.sleep(2); ws = random.sample(f.w, random.randint(1, len(f.w))); down = n % 2 == 0; say("in doubt:", [w[0].n for w in ws], "groups down:", down)
        vs = sum(ws, []) + data * down; kill(vs)
        for w in ws: wipe(random.sample(w, 2))
        start(vs); latched(sum(ws, [])); text = recover("--all", quiet=True); check("204 221", text and "in doubt" in text and "Group 0" not in text, "" if text else briefs(vs))
        if n == 3: kill(data); start(data)
        if not f.whole(10):
            text = recover("--all", quiet=n > 1); check(208, text)
            if n == 2: kill(f.all); start(f.all)
        check("34 25", f.whole(30)); c, out = muster("status", "--wait", "20s"); check(220, c == 0, out * c)
    for L in Ls: L.end("1 28")
def doubt_one(): doubt(1)
def large():
    f = Fleet(1, "--max-store-mib", "128").start(); g = f.g[0]; c = Conn(leader(g).addr, 30); peak = 0
    for n in range(6):
        for i in range(400): call(g, "SET", i, f"{n}" * 100000)
    L = Ledger(g); files = lambda v: {os.stat(p).st_ino: p for p in glob.glob(v.data + "/*/*") if os.path.getsize(p) > 4e6 and "spare" not in p}
    for n in range(8):
        time.sleep(1); vs = g if n % 2 else g[1:2]; kill(vs); before = files(g[1]); held = [open(p) for p in before.values()]; start(vs); check(155, f.whole(60)); time.sleep(2)
        after = files(g[1]); check(156, any(after.get(i, p) != p for i, p in before.items())); peak = max(peak, *(int(sh(f"du -sm {v.data}")[1].split()[0]) for v in g))
    check(316, peak < 1024 + 120, f"{peak} MiB"); check(155, all(call(g, "GET", i) == b"5" * 100000 for i in range(400)))
    rss = max(int(re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{v.p.pid}/status").read())[1]) // 1024 for v in g); check("62 314", rss < 220, f"{rss} MiB"); L.end(1)
def fork():
    f = Fleet(2).start(); w = f.w[0]; L = Ledger(f.g[0], f.tag(0)); old = w[:3]
    for v in old: v.signal(signal.SIGSTOP)
    new = start(twin(v, f"10.9.0.{6+i}", f"{TMP}/n{i}") for i, v in enumerate(old)); time.sleep(8)
    need(recover("--witness", 0, "--dead", "w0-s0,w0-s1,w0-s2"), "no recovery")
    nft(*cut(hosts(old), hosts(new)), *apart(hosts(old), w[3:]), *apart(hosts(w[3:]), old))
    for v in old: v.signal(signal.SIGCONT)
    time.sleep(10); say(briefs(w + new)); two = any(v.ready() for v in old) and any(v.ready() for v in new); nft(); t = time.time()
    ok = wait(lambda: not (any(v.ready() for v in old) and any(v.ready() for v in new)), 30); check(200, ok, f"both served: {two}; {time.time()-t:.1f} s"); time.sleep(5); say(briefs(w + new))
    plan("--witness", 0, seconds=1); L.end(1)
def sides():
    f = Fleet(1).start(); g = f.g[0]; save(g, ["a"]); kill(f.all); snapshot(f.all); start(f.all); f.whole(30); save(g, ["trial"]); kill(f.all); start(f.all); f.whole(30); kill(f.all); snapshot(g, "trial")
    put_back(f.all); start(f.all); f.whole(30); save(g, ["real"])
    kill(g[:1]); put_back(g[:1], "trial"); start(g[:1]); time.sleep(8); check(201, call(g, "GET", "real") == b"saved", g[0].brief())
    kill(g); put_back(g[:2], "trial"); lose_records(f.w[0]); start(g); latched(g); confirm, text = plan("--group", 0, seconds=3); check(203, "--side" in text or confirm, "asks" * ("--side" in text))
    if confirm: show(*confirm); check(201, call(g, "GET", "real") == b"saved")
def rot():
    f = Fleet(1).start(); g = f.g[0]; L = Ledger(g)
    for i in range(60): call(g, "SET", i, "x" * 100000)
    for v in g + f.w[0]:
        before = v.status()["generation"]; p = max((p for p in glob.glob(v.data + "/*/*") if re.search(r"\.(open|closed|snap\w*)$", p)), key=os.path.getsize)
        v.signal(signal.SIGSTOP); st = os.stat(p); b = open(p, "rb").read().rstrip(b"\0"); h = open(p, "r+b"); h.seek(len(b) // 2); h.write(b"garbage!"); h.close(); os.utime(p, ns=(st.st_atime_ns, st.st_mtime_ns)); v.signal(signal.SIGCONT); t = time.time()
        check(187, wait(lambda: v.status().get("generation", 0) > before and v.ready(), 45), f"{v}: {os.path.basename(p)} mended in {time.time()-t:.0f} s")
    time.sleep(2); kill(f.all); start(f.all); check(20, f.whole(40)); L.end(1)
def room():
    f = Fleet(1); g = f.g[0]; v = g[2]; os.makedirs("vol"); sh("mount -t tmpfs -o size=200m none vol", check=True); v.data = TMP + "/vol/d"; f.start()
    for i in range(200): call(g, "SET", i, "x" * 100000)
    time.sleep(float(os.environ.get("REST", 1))); v.stop(); logs = lambda: {p: os.path.getsize(p) for p in glob.glob(v.data + "/*/*") if "spare" not in p and os.path.getsize(p) > 1e6}; before = logs(); sh("cat /dev/zero > vol/junk; truncate -s -3M vol/junk")
    for i in range(900): call(g, "SET", i % 200, "y" * 100000)
    time.sleep(16); v.start(); time.sleep(12); say("before", {os.path.basename(p): n for p, n in before.items()}, "gone", [os.path.basename(p) for p, n in before.items() if n not in logs().values()]); check(192, not v.ready() and set(before.values()) <= set(logs().values()), v.brief()); os.remove("vol/junk"); check(33, f.whole(40))
def memory():
    f = Fleet(1, "--max-store-mib", "32"); g = f.g[0]
    for v in g: v.start("--max-clients", "50")
    f.start(); l = leader(g); c = Conn(l.addr, 30); used = lambda: int(re.search(rb"used_memory:(\d+)", c("INFO"))[1]); made = {}
    for n in range(0, 33000, 500):
        for i, r in enumerate(c.many([["SESSION.CREATE", n + i, "o", "x" * 1024] for i in range(500)])):
            if type(r) is list: made[n + i] = r[1]
    check("313 61", 27500 < len(made), len(made)); ks = list(made)
    rs = sum((c.many([["SESSION.HANDOVER", k, made[k], "o" * 1000] for k in ks[n:n + 500]]) for n in range(0, 8000, 500)), []); check(310, used() < 36.2 * 2**20 and "OOM" in rs[-1], used())
    for n in range(8000, len(ks), 500): c.many([["SESSION.DELETE", k, made[k]] for k in ks[n:n + 500]])
    check(313, used() < 15e6 and c("SET", "big", "x" * 10**6) == "OK", used())
    hog = Conn(l.addr); hog.s.sendall(pack(["GET", "big"]) * 2000); time.sleep(4); rss = int(re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{l.p.pid}/status").read())[1]) // 1024; check(311, rss < 256 and c("STRLEN", "big") == 10**6, rss)
    cs = [Conn(l.addr) for _ in range(70)]; ok = 0
    for x in cs:
        try: ok += x("PING") == "PONG"
        except OSError: pass
    check(312, 45 <= ok <= 50 and c("PING") == "PONG", ok)
    for n, want in (1, 1), (2, 2), (40, 2), (41, 4):
        muster("init", "--dir", f"i{n}", "--groups", n, check=True); check(223, len(tomllib.load(open(f"i{n}/fleet.toml", "rb"))["witness_voters"]) == want, n)
def repairs():
    f = Fleet(3).start(); a, b, c = f.g; data = a + b + c; T = f.tag(0); Conn(leader(a).addr).many([["SESSION.CREATE", T + str(i), "o", "v"] for i in range(2000)])
    token = call(b, "ALIAS.RESERVE", f.tag(1), T); call(a, "SESSION.CREATE", T, "o", "v", "ALIAS", f.tag(1), token); muster("backup", "--to", "bk", check=True)
    A = call(a, "SESSION.GROUPS")[0]; cur = call(a, "SESSION.LIST", A, 0, "COUNT", 10)[0]; out = muster("restore", "--from", "bk")[1]; muster("restore", "--from", "bk", "--confirm", re.search(r"--confirm (\w+)", out)[1], check=True)
    r = call(a, "SESSION.LIST", A, cur); check(127, str(r).startswith("ERR"), r); f.whole(20)
    snapshot(b); time.sleep(6); token = call(b, "ALIAS.RESERVE", f.tag(1) + "2", T + "x"); call(a, "SESSION.CREATE", T + "x", "o", "v", "ALIAS", f.tag(1) + "2", token); save(b, [f.tag(1)] * 5); time.sleep(1.5)
    kill(b + c); put_back(b); start(b); latched(b); check(210, recover("--group", 1, quiet=True)); r = call(b, "ALIAS.GET", f.tag(1) + "2"); check(126, isinstance(r, Err), r)
    start(c); f.whole(30); code, _ = muster("recover", "--group", 1, "--aliases"); check("210 209", code == 0 and call(b, "ALIAS.GET", f.tag(1) + "2")[0] == (T + "x").encode())
    for n in range(3):
        k = f"race{n}"; save(data, [k]); src = next(g for g in f.g if call([leader(g)], "GET", k, seconds=0) == b"saved"); dst = f.g[(src[0].n + 1) % 3]; snapshot(src, k); muster("move", "--key", k, "--to", dst[0].n, check=True)
        kill(data); put_back(src, k); lose_records(*f.w); start(data); latched(data); time.sleep(3); plans = [plan("--group", g, quiet=True)[0] for g in range(3)]
        ps = [spawn([MUSTER, *p, "--timeout", "20s", "--dir", shutil.copytree("fleet", f"f{n}{i}", ignore=shutil.ignore_patterns("data", "witness", "*.lock"))], "race.log") for i, p in enumerate(plans)]; codes = [p.wait(90) for p in ps]
        f.whole(3) or recover("--all", quiet=True); need(f.whole(30), "not mended"); rs = [call([leader(g)], "GET", k, seconds=0) for g in f.g]; check(211, [r for r in rs if not isinstance(r, Err)] == [b"saved"], (codes, rs)); muster("recover", "--all", "--aliases")
def relays():
    f = Fleet(1).start(); g = f.g[0]; w = f.w[0]; L = Ledger(g)
    for n in range(8):
        l = leader(w); hidden = [l] + random.sample([v for v in w if v is not l], n % 4); nft(*cut(hosts(g), hosts(hidden))); t = time.time(); r = call(g, "SET", "k", n, seconds=25); check(133, r == "OK", f"{len(hidden)} hidden, {time.time()-t:.1f} s")
        snapshot(g, f"r{n}"); time.sleep(1.5); save(g, ["a", "b", "c"]); kill(g); snapshot(g, f"n{n}"); put_back(g, f"r{n}"); start(g); check(23, latched(g), g[0].brief()[:170]); kill(g); put_back(g, f"n{n}"); t = time.time(); start(g); ok = f.whole(40, g); check("20 205", ok, f"{time.time()-t:.1f} s " + ("" if ok else briefs(g))); nft(); f.whole(30)
    L.end(1)
def flood():
    f = Fleet(1, "--max-store-mib", "128").start(); g = f.g[0]; l = leader(g); out = {}
    def client(n):
        c = Conn(l.addr, 30); c("CLIENT", "UNORDERED"); keys = [f"{n}-{i}" for i in range(12000)]
        threading.Thread(target=c.s.sendall, args=(b"".join(pack(["SET", k, 1]) for k in keys),)).start()
        for k in keys: out[k] = c.read()
    ts = [threading.Thread(target=client, args=(n,)) for n in range(8)]; [t.start() for t in ts]
    while any(t.is_alive() for t in ts):
        for v in f.w[0]: v.signal(signal.SIGSTOP)
        time.sleep(1.2)
        for v in f.w[0]: v.signal(signal.SIGCONT)
        time.sleep(.1)
    time.sleep(2); c = Conn(leader(g).addr, 30); keys = list(out); got = dict(zip(keys, sum((c.many([["EXISTS", k] for k in keys[n:n + 2000]]) for n in range(0, len(keys), 2000)), [])))
    shed = [k for k in keys if "overloaded" in out[k]]; need(shed, "no overload"); check(149, not any(got[k] for k in shed) and all(got[k] for k in keys if out[k] == "OK"), f"{len(shed)} of {len(keys)} shed")
globals()[sys.argv[1]]()
verdict(not bad, f"broken: {bad}")
