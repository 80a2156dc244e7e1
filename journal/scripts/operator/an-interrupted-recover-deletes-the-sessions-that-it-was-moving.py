#!/usr/bin/env python3
"""Both groups of a move go back to before it. `recover --all` plans to make the move again, and to keep its sessions.
It is interrupted once the source serves, and is run again. The sessions should be kept, or at the least set aside.

--host: nobody interrupts the command, but one of the target's voters restarts meanwhile.
--control: nothing disturbs it."""
from tools import *

H = hosts_fleet(2, [""] * 5, [""] * 5)
c, hosts = Cluster(), running(H, witnesses=False)
keys = [k for k in (f"k{i}" for i in range(400)) if hash_slot(k) <= 4000]
for k in keys:
    c.must("SET", k, "saved")
for h in hosts:
    h.stop()
for h in hosts:
    sh(f"cp -a {h.dir}/data snapshot{h.n}", check=True)
    h.start()
must("status --wait 60s")
must("move --hash-slots 0-4000 --to 1")
for h in hosts:
    h.kill()
for h in hosts:
    sh(f"rm -r {h.dir}/data && mv snapshot{h.n} {h.dir}/data", check=True)
    h.start()
assert until(lambda: "Moved again" in m("recover --all")[1], 60)
time.sleep(5)
target_voter = next(p for p in kids(H[1].up.pid) if re.search(r"--group[=\0]1\0", open(f"/proc/{p}/cmdline").read()))
foundings = lambda: sh("cat h?/logs/g0-* | grep -c step=found")[1]
before = foundings()
command = background("recover --all --confirm " + re.findall(r"--confirm (\w+)", must("recover --all"))[-1], log="recover.log")
while foundings() == before and command.poll() is None:
    pass
if "--host" in sys.argv:
    kill(target_voter, signal.SIGKILL)
elif not CONTROL:
    command.send_signal(signal.SIGINT)
status = command.wait()
say(f"recover -> {status}:", open("recover.log").read().strip())
if status:
    time.sleep(8)
    assert confirm("recover --all", show=True)[0] == 0
must("status --wait 60s")
c = Cluster()
lost = [k for k in keys if c.must("GET", k) != b"saved"]
verdict(bool(lost), f"{len(lost)} of {len(keys)} sessions that the source's disks had are gone; set aside: {sh('find h? -name *aside*')[1].split()}")
