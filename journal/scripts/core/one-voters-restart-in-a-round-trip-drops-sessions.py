#!/usr/bin/env python3
"""Two groups exchange hash slots, and go back to before that. While `recover --all` founds group 0, one voter of group 1 restarts.
The command is not stopped, and is run again if it fails. --control: no restart."""
from lib import *
f = Fleet(2).start(); data = sum(f.g, []); slot = int(os.environ.get("SLOT", 4))
keys = [[f.tag(n) + str(i) for i in range(20)] for n in (0, 1)]
save(data, keys[0] + keys[1]); time.sleep(1); snapshot(data)
for n in 0, 1: muster("move", "--key", f.tag(n), "--to", 1 - n, check=True)
time.sleep(2); create = ["SESSION.CREATE", f.tag(1) + "s", "o", "v", "ID", f"{int(time.time() * 1000)}-a"]; first = call(data, *create)
kill(data); put_back(data); start(data); need(latched(data), "no latch"); time.sleep(4)
command = begin(f.g[0][0], need(plan("--all")[0], "no plan"))
if not CONTROL: kill([f.g[1][slot]]); start([f.g[1][slot]])
say("exit", command.wait(), open("recover.log").read())
if not f.whole(15): need(recover("--all"), "no recovery")
need(f.whole(30), "no service"); lost = [missing(data, k) for k in keys]; need(None not in lost, "a hash slot is not served")
say(first, call(data, *create), call(data, *create[:4])); say(muster("status", "--wait", "15s")[1][-500:])
verdict(lost == [0, 0], f"{sum(lost)} of the 40 keys on the restored disks are gone")
