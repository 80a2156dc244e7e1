#!/usr/bin/env -S python3 -B
"""A shrink's linger ends while another operator's restore has the groups closed. The restore is finished, and later the fleet grows again.
With --control the restore is finished before the linger ends."""
# May not show: it is a race.
from rig import *
f = Fleet(2).up()
f.wait()
c = Client(f)
for i in range(200):
    assert c("SET", f"k{i}", "backed up") == "OK"
f.run("backup", "--to", "backup", check=True)
sh("mkdir two && tar -C fleet --exclude=data --exclude=witness --exclude=logs -c . | tar -C two -x", check=True)
shrink = f.background("resize", "--groups", 1, "--linger", "20s" if CONTROL else "8s")
while "redirecting" not in open("fleet-resize.log").read():
    assert shrink.poll() is None
    time.sleep(0.1)
def confirmation(d):
    return [MUSTER, "restore", "--dir", d, "--from", "backup", "--confirm", re.search(r"--confirm (\w+)", sh([MUSTER, "restore", "--dir", d, "--from", "backup"], check=True)[1])[1]]
restore = spawn(confirmation("two"), "restore.log")
if not CONTROL:  # this stands for a backup that takes longer to load than the linger lasts
    while "loading" not in open("restore.log").read():
        assert restore.poll() is None
        time.sleep(0.001)
    restore.kill()
restore.wait()
say("resize:", shrink.wait(100), open("fleet-resize.log").read().splitlines()[-1])
assert shrink.returncode == 0
if not CONTROL:
    say(sh(confirmation("fleet"), check=True)[1].splitlines()[-1])
f.wait()
assert Client(f)("SET", "k0", "written since") == "OK"
code, _ = f.show("resize", "--groups", 2, "--timeout", "15s")
if code:
    f.show("status")
    f.show("resize", "--groups", 2, "--timeout", "15s")
    f.show("resize", "--groups", 1, "--timeout", "15s")
    f.show("restore", "--from", "backup")
verdict(code == 0, f"the later grow ended with {code}")
