#!/usr/bin/env python3
"""A storage was first served with --lookup-tags imsi, and its gateways have since left the flag out, as is allowed. The fleet is lost. One such
gateway runs beside the new fleet, under load, while the backup is restored. Before it notices the other tags and exits, it confirms PUTs that
no search by their tags will ever find, and answers searches for restored records with 204. --control gives that gateway the flag too."""
from rig import *
eq = lambda tag, value: {"op": "EQ", "tag": tag, "value": value}
Fleet(1); g = Gateway(8080, "--lookup-tags", "imsi"); g.put("old", {"tags": {"imsi": ["old"]}})
muster("backup", "--to", "backup"); stop(g.p); destroy_fleet()
Fleet(1); g = Gateway(8080, *(["--lookup-tags", "imsi"] if CONTROL else []))
confirmed, empty, going = [], [], True
def write(w):
    n = 0
    while going:
        n += 1
        if g.put(f"r{w}-{n}", {"tags": {"imsi": [f"r{w}-{n}"]}}, expect=None).status == 201:
            confirmed.append(f"r{w}-{n}")
        time.sleep(0.02)
def search():
    while going:
        if g("GET", "records/old").status == 200 and g("GET", "records", filter=eq("imsi", "old")).status == 204:
            empty.append(1)
        time.sleep(0.02)
threads = [background(write, w) for w in range(8)] + [background(search)]
restore("backup"); time.sleep(4); going = False
for t in threads: t.join()
print("the gateway's exit:", g.p.poll(), g.log().splitlines()[-1][:200])
if g.p.poll() is None: stop(g.p)
g.start()
kept = [r for r in confirmed if g("GET", f"records/{r}/meta").status == 200]
hidden = [r for r in kept if g("GET", "records", filter=eq("imsi", r), expect=(200, 204)).status == 204]
g("GET", "records", filter=eq("imsi", "old"), expect=(200,))
verdict(not hidden and not empty, f"a new gateway's search misses {len(hidden)} of the {len(kept)} records confirmed since the restore; {len(empty)} searches missed a restored record")
