#!/usr/bin/env -S python3 -B
"""A restore is held up once it has emptied the groups, and another operator finishes it with the same confirmation.
The first goes on while the fleet serves. With --control it is killed instead."""
# May not show: it is a race.
from rig import *
f = Fleet(2).start()
c = Client(f)
assert c("SET", "k", "v") == "OK"
f.run("backup", "--to", "backup", check=True)
sh("mkdir two && tar -C fleet --exclude=data --exclude=witness -c . | tar -C two -x", check=True)
confirm = f.plan("restore", "--from", "backup")
import urllib.request
def emptied(g):
    for a in f.voters[g]:
        s = json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{int(a.split(':')[1]) + 2}/v1/status", timeout=5))
        if s["role"] == "leader" and s.get("restore", {}).get("closed"):
            return True
first = f.background(*confirm)
while "emptying" not in open("fleet-restore.log").read():
    assert first.poll() is None
    time.sleep(0.001)
while not (emptied(0) and emptied(1)):
    time.sleep(0.002)
# The witnesses are silent for a moment, so the command waits in its drain. It is then suspended, as by Ctrl-Z.
[f.procs[w].send_signal(signal.SIGSTOP) for w in f.witnesses(1)]
time.sleep(12)
first.send_signal(signal.SIGSTOP)
[f.procs[w].send_signal(signal.SIGCONT) for w in f.witnesses(1)]
if not ("loading" not in open("fleet-restore.log").read()):
    again()
time.sleep(4)
say(sh([MUSTER, *confirm, "--dir", "two"], check=True)[1].splitlines()[-1])
c, good, refused = Client(f), 0, []
assert c("ONCE", new_id(), "INCR", "n") == 1
first.send_signal(signal.SIGKILL if CONTROL else signal.SIGCONT)
over = time.time() + 12
while time.time() < over:
    r = c("ONCE", new_id(), "INCR", "n")
    if isinstance(r, Err):
        refused.append((time.time(), r))
    else:
        good += 1
    time.sleep(0.02)
say("the first command:", first.poll(), open("fleet-restore.log").read().splitlines()[-1])
verdict(not refused, f"{good} new writes were saved, and {len(refused)} refused" + (f" over {refused[-1][0] - refused[0][0]:.1f} s: {refused[0][1]}" if refused else ""))
