#!/usr/bin/env -S python3 -B
"""Group 2 goes down as a restore's loading ends, so only groups 0 and 1 are opened. They save writes, and a hash slot is moved between them.
Group 2 returns, and the restore is run again. With --control nothing is moved."""
from rig import *
import urllib.request

def leader(g):
    for a in f.voters[g]:
        s = json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{int(a.split(':')[1]) + 2}/v1/status", timeout=5))
        if s["role"] == "leader":
            return s
    return {}

f = Fleet(3).start()
c, keys = Client(f), [name_in(f, g, "k") for g in range(3)]
for k in keys:
    assert c("SET", k, "backed up") == "OK"
f.run("backup", "--to", "backup", check=True)
confirm = f.plan("restore", "--from", "backup")
restore = f.background(*confirm, "--timeout", "25s", log="restore.log")
while "loading" not in open("restore.log").read():
    assert restore.poll() is None
    time.sleep(0.001)
# The command runs in short slices, only so that the fault comes at the same moment in every run.
while True:
    restore.send_signal(signal.SIGSTOP)
    time.sleep(0.3)
    leaders = [leader(g) for g in range(3)]
    if not (all(s["restore"].get("closed") for s in leaders)):
        again()
    if all(s.get("sessions") == 1 for s in leaders):
        break
    restore.send_signal(signal.SIGCONT)
    time.sleep(0.001)
f.stop(*f.data(2))
restore.send_signal(signal.SIGCONT)
assert restore.wait(60) == 1
assert Client(f)("SET", keys[0], "written since") == "OK"
say("status mentions a restore:", "restore" in re.sub(r"Witnesses share.*", "", f.run("status")[1]))
if not CONTROL:
    f.show("move", "--key", keys[1], "--to", 0, "--timeout", "15s")
f.serve(*f.data(2))
time.sleep(5)
while not leader(2):
    time.sleep(0.5)
code, out = f.show(*confirm)
if code:
    assert "--confirm" in out
    say("group 2 answers:", Client(f, patience=2)("GET", keys[2]))
    f.run(*f.plan("restore", "--from", "backup"), check=True)
value = Client(f)("GET", keys[0])
verdict(code == 0 and value == b"written since", f"the repeat ended with {code}, and once group 2 is open the later write reads {value}")
