#!/usr/bin/env python3
"""Under roll_call = "manual", a hash slot moves from group 0 to 1 to 2. All three stop, and groups 0 and 2 go back to before that.
Group 1 has its latest disks, and every voter and witness runs. `recover --all` should keep group 0's copy.
--control: group 1 is recovered first. --moved: roll_call is "auto", and group 1 is latched since three voters have new addresses."""
from lib import *
moved = "--moved" in sys.argv
f = Fleet(3); data = sum(f.g, [])
if not moved: sh("""sed -i 's/^#* *roll_call *=.*/roll_call = "manual"/' fleet/fleet.toml""", check=True); muster("apply", timeout=20)
f.start(); keys = [f.tag(0) + str(i) for i in range(20)]; back = f.g[0] + f.g[2]
save(data, keys); time.sleep(1); snapshot(back)
for to in 1, 2: muster("move", "--key", keys[0], "--to", to, check=True)
time.sleep(2); kill(data); put_back(back)
if moved:
    nft(*[f"ip daddr {v.host} tcp dport {v.port}-{v.port + 2} drop" for v in f.g[1][:3]])
    for v in f.g[1][:3]: v.host = f"10.9.0.{6 + v.slot}"; v.addr = f"{v.host}:{v.port}"
start(data); need(latched(data, 40), "no latch")
if CONTROL: need(recover("--group", 1, quiet=True), "no recovery")
need(recover("--all"), "no recovery"); need(f.whole(30), "no service")
lost = missing(data, keys); need(lost is not None, "the hash slot is not served")
verdict(lost == 0, f"{lost} of the 20 keys on group 0's disks are gone")
