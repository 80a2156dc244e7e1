#!/usr/bin/env python3
"""The old Go client (as `bench`), or with --new this one, runs through half an upgrade, changes of leader, a rollback, the whole upgrade, a grow and the finish."""
from estate import *
f = Estate(2, binary=OLD); bad = 0
benches = [f.background("bench", "--rate", 200, "--sessions", 200, "--value-size", size, "--duration", "130s", "--ballast", 1, "--clients", 2, "--callers", 256, "--quiet", "--tick", "10ms",
                        binary=b, log=f"bench{size}.log") for b, size in [((OLD, 200), (MUSTER, 300))["--new" in sys.argv]]]
f.binary = MUSTER
w = Writer(Client(f), 7, edges=False); w.kinds = w.kinds + ["ADDTAG", "RESERVE", "LOOKUP", "TIMER"]
mine = lambda: {k: v for k, v in dump(Client(f)).items() if k in w.keys}
n = 0
def probe():
    global n, bad
    for send in [lambda cmds: Client(f, 4).many(cmds, "x")]:
        for watch in [], [["WATCH", "x"]]:
            got = send(watch + [["MULTI"], ["ONCE", new_id(), "INCR", "x"], ["SESSION.PUT", "{x}p", "v", "ID", new_id()], ["EXEC"]])[-1]; n += 1
            if not isinstance(got, list) or got[0] != n: say("transaction", n, watch, got); bad += 1; n = int(Client(f)("GET", "x") or 0)
def across(what, act):
    global bad
    w.log = []; w.run(200); time.sleep(1.5); before = mine(); act(); f.wait(); probe()
    bad += report(what, [d for d in differences(before, mine()) if what != "grow" or d[1] != "numbers"] + w.repeat(Client(f)))
across("half", lambda: f.roll(MUSTER, *f.zone("east"), *f.zone("north")))
for z in ZONES: across("drain " + z, lambda: (f.run("site", "drain", z, check=True), f.run("site", "return", z)))
across("all", lambda: f.roll(MUSTER)); across("back", lambda: f.roll(OLD)); across("again", lambda: f.roll(MUSTER))
across("grow", lambda: f.run("resize", "--groups", 3, check=True)); say(f.way_back()); across("finish", lambda: f.run("upgrade", "--finish", check=True))
codes = [b.wait() for b in benches]; say(sh("cat bench*.log")[1])
verdict(not bad and not any(codes), f"{bad} problems, benches {codes}")
