#!/usr/bin/env python3
"""The changelog's steps, in order, on the default layout of 85a9e87a with a spare host. --part ends the sharing, and otherwise it is accepted."""
from estate import *
import urllib.request
f = Estate(2, binary=OLD, shared=True)
f.run("host", "add", "10.9.0.7@east", check=True); f.hosts += addrs(7); f.install(OLD, "10.9.0.7"); f.boot("10.9.0.7")
open("fleet/credentials/passwords", "a").write("# old\n"); f.show("apply")
load = Load(f, 6, 0.05)
f.binary = MUSTER; f.show("status"); f.install(MUSTER); f.show("upgrade", "--dry-run")
f.show("upgrade", timeout=200); f.show("status"); f.show("upgrade", "--finish"); f.show("upgrade", "--finish"); f.show("status")
def level(addr):
    host, port = addr.split(":")
    return json.load(urllib.request.urlopen(f"http://{host}:{int(port) + 2}/v1/status"))["roster"].get("level")
say("levels", [level(r[0]) for r in f.voters], [level(r[0]) for r in f.toml["witness_voters"]])
if "--part" in sys.argv:
    for h in addrs(11, 12, 13, 14, 15):
        f.show("host", "add", "--for-witnesses", zoned([h])[0]); f.hosts.append(h); f.install(MUSTER, h); f.boot(h)
    f.show("rebalance", timeout=200)
else:
    f.setting("witness_hosts = []"); f.show("apply")
ok = f.show("status", "--wait", "30s")[0] == 0
verdict(ok and load.served() and not load.jumps, f"{load.calls} {load.jumps} {load.errors}")
