#!/usr/bin/env python3
"""CASE: three groups pass hash slots round, both ways, and go back. `recover --all` is killed once group 0 serves. Then, by CASE:
again: it is run again, and must keep every key. better: groups 1 and 2 get their latest disks. twice: all go back once more.
Each hash slot must then have one owner, no ID may apply twice, fences must rise, and moves must work."""
from lib import *
f = Fleet(3).start(); data = sum(f.g, []); case = sys.argv[1]
tags = {(n, (n + d) % 3): [t for i in range(99) for t in ["{x%d}" % i] if binascii.crc_hqx(b"x%d" % i, 0) % 16384 * 3 // 16384 == n][d] for n in range(3) for d in (1, 2)}
save(data, list(tags.values())); time.sleep(1); snapshot(data)
for (_, to), t in tags.items(): muster("move", "--key", t, "--to", to, check=True)
creates = [("SESSION.CREATE", t + "s", "o", "v", "ID", f"{int(time.time() * 1000)}-a") for t in tags.values()]; first = [call(data, *c) for c in creates]
time.sleep(1); kill(data); snapshot(data, "new"); put_back(data); start(data); need(latched(data), "no latch"); time.sleep(4)
command = begin(f.g[0][0], need(plan("--all", quiet=True)[0], "no plan")); time.sleep(.05); command.kill(); need(f.whole(20, f.g[0]), "no founding")
if case != "again": vs = data if case == "twice" else data[5:]; kill(vs); put_back(vs, "old" if case == "twice" else "new"); start(vs)
if not f.whole(12): say([l.strip()[:90] for l in need(recover("--all", quiet=True), "no recovery").splitlines() if re.search("^Group|Deleted|Start empty|Round", l)])
if not f.whole(30): show("status"); verdict(False, "no service")
owners = lambda t: [l.n for g in f.g for l in [leader(g)] if not isinstance(call([l], "GET", t, seconds=0), Err)]
found = {k: (call(data, "GET", t), owners(t)) for k, t in tags.items()}; say(found); right = all(len(o) == 1 and (v or case != "again") for v, o in found.values())
for c, r in zip(creates, first):
    again, new = call(data, *c), call(data, c[0], c[1] + "2", "o", "v"); right &= (again == r or "TOOLATE" in again) and new[1] > r[1]
say(muster("recover", "--all", "--aliases")); code, out = muster("status", "--wait", "10s"); say(code, out[-400:] * code)
moves = [muster("move", "--key", t, "--to", (owners(t)[0] + 1) % 3) for t in tags.values()]; say([m for m in moves if m[0]])
verdict(right and not any(m[0] for m in moves) and muster("status", "--wait", "15s")[0] == 0, case)
