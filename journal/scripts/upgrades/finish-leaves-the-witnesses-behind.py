#!/usr/bin/env python3
"""Default: the new binary is installed on the data hosts only. `upgrade --finish` must not call that upgrade finished. --control: on the witnesses' hosts only.
--level: it is installed everywhere, and the witnesses must then reach level 6. --new: the same, in a fleet that this build has made."""
from estate import *
import urllib.request
new = "--new" in sys.argv
everywhere = new or "--level" in sys.argv
f = Estate(2, binary=MUSTER if new else OLD); f.binary = MUSTER
if not new: f.install(MUSTER, *(f.hosts if everywhere else f.witness_hosts if CONTROL else f.data_hosts))
f.show("upgrade", "--watch", "1s"); finished = f.show("upgrade", "--finish")[0] == 0
fill(Client(f), 100); f.show("status", "--wait", "20s")
def status(addr):
    host, port = addr.split(":")
    return json.load(urllib.request.urlopen(f"http://{host}:{int(port) + 2}/v1/status"))
groups, witnesses = ([status(row[0])["roster"]["level"] for row in f.toml[kind]] for kind in ("voters", "witness_voters"))
verdict(min(witnesses) == 6 if everywhere else not finished, f"finished: {finished}; the groups are at levels {groups}, and the witnesses at {witnesses}")
