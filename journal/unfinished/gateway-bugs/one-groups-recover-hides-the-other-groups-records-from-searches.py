#!/usr/bin/env python3
"""A storage was first served with --lookup-tags imsi. Later gateways leave the flag out, as is allowed. While no gateway runs, as after a power
cut, the group with the storage's settings loses its disks and is recovered. The next gateway creates the storage afresh, with the default tags.
Searches then miss every record of the healthy group, and a gateway with the right flag is refused. --control loses the other group."""
from rig import *
f = Fleet(2); g = Gateway(8080, "--lookup-tags", "imsi")
victim = group_of("settings") ^ CONTROL
ids = ids_in(1 - victim, "records", 20)
for id in ids:
    g.put(id, {"tags": {"imsi": [id], "supi": [id]}})
stop(g.p)
lose_and_recover(f, victim)
g = Gateway()
for id in ids:
    assert id in g("GET", f"records/{id}/meta", expect=(200,)).body.decode()
missed = {tag: sum(g("GET", "records", filter={"op": "EQ", "tag": tag, "value": id}, expect=(200, 204)).status == 204 for id in ids) for tag in ("imsi", "supi")}
p = spawn([MUSTER, "udsf", "--listen", "127.0.0.1:8081", "--storage", "core/amf", "--lookup-tags", "imsi"], "right.log"); time.sleep(2)
print("with the first flag:", open("right.log").read().strip()[:200])
verdict(not any(missed.values()), f"of {len(ids)} records that a GET returns, searches miss {missed}")
