#!/usr/bin/env python3
"""A fleet of 85a9e87a is grown, and has a witness rebuilt, in mid-upgrade. It is then rolled back, upgraded and finished, under load."""
from estate import *
import urllib.request
f = Estate(2, binary=OLD); f.binary = MUSTER; load = Load(f)
def levels():
    f.read()
    return [[json.load(urllib.request.urlopen(f"http://{r[0].split(':')[0]}:{int(r[0].split(':')[1]) + 2}/v1/status"))["roster"]["level"] for r in f.toml[k]] for k in ("voters", "witness_voters")], f.way_back()
f.roll(MUSTER, *f.hosts[::2]); f.show("resize", "--groups", 3); say(levels()); f.show("upgrade", "--finish")
f.roll(MUSTER); say(levels()); f.show("resize", "--groups", 4); say(levels())
paths = [f.disk(n) for n in f.witnesses(1)]
f.power_off(*f.witness_hosts); [shutil.rmtree(p) for p in paths]; f.boot(*f.witness_hosts); time.sleep(6)
if not f.healthy(8): f.confirm("recover", "--witness", 1, "--dead", "w1")
f.healthy(); say(levels())
if "open" in str(f.way_back()):
    f.roll(OLD); f.healthy(binary=OLD); say(load.served()); f.roll(MUSTER)
say(Client(f)("ONCE", "undated", "INCR", "u")); f.show("upgrade", "--finish"); f.show("upgrade", "--finish", "--force", "--dry-run"); f.show("upgrade", "--finish", "--force")
say(Client(f)("ONCE", "undated", "INCR", "u"), levels()); f.power_off(); f.boot(); ok = f.healthy() and load.served(); say(levels()); f.show("status")
load.stop(); verdict(ok and not load.jumps, f"{load.calls} {load.jumps} {load.errors}")
