#!/usr/bin/env python3
"""The group that has the storage's settings loses its disks, and is recovered. The subscription and the records are in the other group,
which loses nothing. Their notices never come: those from the outage, and those of changes made for ten seconds after `recover` has ended.
--control swaps the groups, so that the settings survive."""
from rig import *
f = Fleet(2); g = Gateway(); sink = Sink("127.0.0.1:9000")
victim = group_of("settings") ^ CONTROL
g.subscribe(ids_in(1 - victim, "subs-to-notify", 1)[0], "http://127.0.0.1:9000/")
confirmed, going = {}, True
def write():
    for id in ids_in(1 - victim, "records", 2000):
        began = time.time()
        if going and g.put(id, expect=None).status == 201:
            confirmed[id] = began
        time.sleep(0.1)
background(write)
assert until(10, sink.notices)
lose_and_recover(f, victim)
ended = time.time(); time.sleep(15); going = False; time.sleep(1)
unheard = lambda: confirmed.keys() - {n["record"] for n in sink.notices()}
until(15, lambda: not unheard())
late = [id for id in unheard() if confirmed[id] > ended]
verdict(not unheard(), f"{len(unheard())} of {len(confirmed)} changes in the healthy group had no notice, {len(late)} of them made after the recover; counted as lost: {g.lost()}")
