#!/usr/bin/env python3
"""A bulk delete's idempotency-key is remembered in one group, and its deletes are made in all. That group loses its disks and is recovered.
A repeat within two minutes then deletes confirmed, newer records of a group that lost nothing. --control leaves the loss out."""
from rig import *
f = Fleet(2); g = Gateway()
victim = group_of("records/")
old, *new = ids_in(1 - victim, "records", 11)
meta = {"tags": {"amf": ["1"]}}
def delete():
    for _ in range(10): # a 503 says that nothing was changed
        status = g("DELETE", "records", headers={"3gpp-Sbi-Request-Info": "idempotency-key=k"}, filter={"op": "EQ", "tag": "amf", "value": "1"}).status
        if status != 503:
            return status
        time.sleep(1)
g.put(old, meta)
began = time.time(); assert delete() == 200
for id in new:
    g.put(id, meta)
if not CONTROL:
    lose_and_recover(f, victim)
status = delete(); assert time.time() - began < 110
gone = sum(g("GET", "records/" + id, expect=(200, 404)).status == 404 for id in new)
verdict(not gone, f"the repeat after {time.time() - began:.0f} s got {status}, and deleted {gone} of {len(new)} newer records")
