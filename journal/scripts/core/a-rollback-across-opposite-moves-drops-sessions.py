#!/usr/bin/env python3
"""Two groups have twenty keys each, and their disks are copied. One hash slot moves from group 0 to 1, and another from 1 to 0.
Both groups go back to the copies, which have all forty keys, and `recover --all` is run with every voter up.
--control: only the first move. --witness: only the first move, but one witness of the pair has lost three disks."""
from lib import *
f = Fleet(2).start(); data = sum(f.g, []); witness = "--witness" in sys.argv
keys = [[f.tag(n) + str(i) for i in range(20)] for n in (0, 1)]
save(data, keys[0] + keys[1]); time.sleep(1); snapshot(data)
for n in [0] if CONTROL or witness else [0, 1]: muster("move", "--key", f.tag(n), "--to", 1 - n, check=True)
time.sleep(2); kill(data); put_back(data)
if witness: lose_records(f.w[1])
start(data); need(latched(data), "no latch")
for n in 0, 1: say(f"recover --group {n}:", muster("recover", "--group", n)[1].splitlines()[0])
need(recover("--all"), "no recovery"); need(f.whole(30), "no service"); show("move", "--finish")
lost = [missing(data, k) for k in keys]
need(None not in lost, "a hash slot is not served")
verdict(lost == [0, 0], f"{sum(lost)} of the 40 keys on the restored disks are gone")
