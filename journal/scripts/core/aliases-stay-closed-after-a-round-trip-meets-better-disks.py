#!/usr/bin/env python3
"""Three groups exchange hash slots, and go back. `recover --all` is killed once group 0 is founded, and the others get their latest disks.
All serve, so the repair of aliases should work. --finish: `move --finish` is run first."""
from lib import *
f = Fleet(3).start(); data = sum(f.g, []); case = "better"
tags = {(n, (n + d) % 3): [t for i in range(99) for t in ["{x%d}" % i] if binascii.crc_hqx(b"x%d" % i, 0) % 16384 * 3 // 16384 == n][d] for n in range(3) for d in (1, 2)}
save(data, list(tags.values())); time.sleep(1); snapshot(data)
for (_, to), t in tags.items(): muster("move", "--key", t, "--to", to, check=True)
creates = [("SESSION.CREATE", t + "s", "o", "v", "ID", f"{int(time.time() * 1000)}-a") for t in tags.values()]; first = [call(data, *c) for c in creates]
time.sleep(1); kill(data); snapshot(data, "new"); put_back(data); start(data); need(latched(data), "no latch"); time.sleep(4)
command = begin(f.g[0][0], need(plan("--all", quiet=True)[0], "no plan")); time.sleep(.05); command.kill(); need(f.whole(20, f.g[0]), "no founding")
if case != "again": vs = data if case == "twice" else data[5:]; kill(vs); put_back(vs, "old" if case == "twice" else "new"); start(vs)
if not f.whole(12): say([l.strip()[:90] for l in need(recover("--all", quiet=True), "no recovery").splitlines() if re.search("^Group|Deleted|Start empty|Round", l)])
if not f.whole(30): show("status"); verdict(False, "no service")
time.sleep(3)
if "--finish" in sys.argv: show("move", "--finish")
say([l.strip() for l in muster("status")[1].splitlines() if "  muster " in l])
verdict(show("recover", "--all", "--aliases", "--timeout", "15s", timeout=25)[0] == 0, "the repair of aliases")
