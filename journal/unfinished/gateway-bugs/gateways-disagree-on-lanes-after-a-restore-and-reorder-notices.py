#!/usr/bin/env python3
"""A backup of one group is restored into a new fleet of three, beside which a gateway is running already. A second gateway starts later.
From then on the two park one record's notices in different lanes, so after a callback's outage newer notices overtake older ones, which
the documented rule then drops as repeats. All the changes are made after the restore. --control starts both gateways after the restore."""
from rig import *
Fleet(1); g = Gateway(); g.put("old"); muster("backup", "--to", "backup"); stop(g.p); destroy_fleet()
Fleet(3)
if not CONTROL:
    a = Gateway(8080)
restore("backup")
if CONTROL:
    a = Gateway(8080)
b = Gateway(8081)
assert until(20, lambda: a("GET", "records").status == 200)
time.sleep(3)
b.subscribe("s", "http://127.0.0.1:9000/")
build("sink"); time.sleep(2)
lost, R, N = (a.lost(), b.lost()), 10, 12
for n in range(N): # while the callback is down
    for r in range(R):
        b.put(f"r{r}", {}, {"n": f"<{n}>"})
    time.sleep(0.4)
time.sleep(1)
sink = Sink("127.0.0.1:9000")
assert until(40, lambda: len({(n["record"], n["mark"]) for n in sink.notices()}) == R * N), "not all came"
order = collections.defaultdict(list)
for n in sink.notices():
    if int(n["mark"]) not in order[n["record"]]:
        order[n["record"]].append(int(n["mark"]))
bad = {r: o for r, o in order.items() if o != sorted(o)}
verdict(not bad, f"{len(bad)} of {R} records had their notices out of order, as {list(bad.items())[:2]}; losses counted meanwhile: {lost != (a.lost(), b.lost())}")
