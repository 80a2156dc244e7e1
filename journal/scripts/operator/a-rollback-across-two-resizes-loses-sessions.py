#!/usr/bin/env python3
"""A fleet of two groups is resized to each number in the arguments, such as 3 4, or 3 2. Every data disk then goes back to before that.
With --full alone, the sessions are deleted and their hash slots moved to one group, whose limit they would exceed."""
from tools import *

full = "--full" in sys.argv
count, size = (900, 100000) if full else (300, 10)
H = hosts_fleet(2, flags="--max-store-mib 64")
fill(count, size)
time.sleep(2)
up = running(H, False)
power_off(*up)
for h in up: sh(f"cp -a --sparse=always {h.dir}/data old{h.n}", check=True); h.start()
must("status --wait 60s")
if full:
    c = Cluster()
    for i in range(count): c.must("DEL", f"big:{i}")
    must("move --hash-slots 8192-16000 --to 0")
for groups in filter(str.isdigit, sys.argv):
    must(f"resize --groups {groups} --linger 0s")
power_off(*up)
for h in up: sh(f"rm -rf {h.dir}/data && mv old{h.n} {h.dir}/data", check=True); h.start()
until(lambda: all(g["health"] in ("latched", "emptied", "recovery-required") for g in json.JSONDecoder().raw_decode(m("status --json")[1])[0]["groups"]), 20)
confirm("recover --all", show=True)
if full:
    refused("no room", "recover --all")
    edit("op/fleet.toml", "max_store_mib = 64", "max_store_mib = 128")
    m("apply", show=True)
    confirm("recover --all", show=True)
else:
    works("whole", "status --wait 60s")
check("kept", not (bad := missing(count, size)), len(bad))
finish()
