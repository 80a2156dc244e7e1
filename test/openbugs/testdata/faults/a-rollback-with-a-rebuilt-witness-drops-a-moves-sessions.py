#!/usr/bin/env python3
"""Two groups have twenty keys each, and their disks are copied. One hash slot moves from group 0 to 1. Both groups go back to the
copies, one witness of the pair is rebuilt, and `recover --all` is run with every voter up. --control: no witness is rebuilt."""
from lib import *
f = Fleet(2).start(); data = sum(f.g, [])
keys = [[f.tag(n) + str(i) for i in range(20)] for n in (0, 1)]
save(data, keys[0] + keys[1]); time.sleep(1); snapshot(data)
muster("move", "--key", f.tag(0), "--to", 1, check=True)
time.sleep(2); kill(data); put_back(data)
if not CONTROL: lose_records(f.w[1])
start(data); need(latched(data), "no latch")
for n in 0, 1: say(f"recover --group {n}:", muster("recover", "--group", n)[1].splitlines()[0])
need(recover("--all"), "no recovery"); need(f.whole(30), "no service"); show("move", "--finish")
lost = [missing(data, k) for k in keys]
need(None not in lost, "a hash slot is not served")
verdict(lost == [0, 0], f"{sum(lost)} of the 40 keys on the restored disks are gone")
