#!/usr/bin/env python3
"""Groups 0 and 1 exchange hash slots, one of which goes by way of group 2, and both go back to before that. `recover --all` is killed
while it founds group 0, and is run again. --control: that hash slot moves only once."""
from lib import *
f = Fleet(3).start(); data = sum(f.g[:2], [])
keys = [[f.tag(n) + str(i) for i in range(20)] for n in (0, 1)]
save(data, keys[0] + keys[1]); time.sleep(1); snapshot(data)
for n, to in [(0, 1), *([] if CONTROL else [(1, 2)]), (1, 0)]:
    muster("move", "--key", f.tag(n), "--to", to, check=True)
time.sleep(2); kill(data); put_back(data); start(data); need(latched(data), "no latch"); time.sleep(4)
command = begin(f.g[0][0], need(plan("--all")[0], "no plan"))
time.sleep(0.05); command.kill()
need(f.whole(20, f.g[0]) and latched(f.g[1]), "the command did not end between the two foundings")
need(recover("--all"), "no recovery"); need(f.whole(30), "no service"); show("move", "--finish")
lost = [missing(data, k) for k in keys]
need(None not in lost, "a hash slot is not served")
verdict(lost == [0, 0], f"{sum(lost)} of the 40 keys on the restored disks are gone")
