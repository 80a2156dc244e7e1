#!/usr/bin/env python3
"""Two groups exchange hash slots that have aliases, TTLs and large values, and go back. --room: at first the limit leaves no room."""
from lib import *
f = Fleet(3); sh("sed -i \"s/^max_store_mib.*/max_store_mib = 64/\" fleet/fleet.toml"); muster("apply", timeout=20); f.start(); data = sum(f.g, []); room = "--room" in sys.argv
more = next("{x%d}" % i for i in range(99) if binascii.crc_hqx(b"x%d" % i, 0) % 16384 * 3 // 16384 == 1)
keys = [[f.tag(n) + str(i) for i in range(40 if n == 0 else 4)] for n in range(3)]; big = [more + str(i) for i in range(40 * room)]
save(data, sum(keys, []) + big, b"x" * 1000000)
for n in 0, 1: say(call(data, "SESSION.CREATE", f.tag(n) + "s", "o", "v", "TTL", 600000, "TAG", "a", "b"))
time.sleep(2); snapshot(data)
for k in big: call(data, "DEL", k)
time.sleep(2)
for n in 0, 1: muster("move", "--key", f.tag(n), "--to", 1 - n, check=True)
save(data, [f.tag(2) + "z"]); time.sleep(2);  save(data, [f.tag(2) + "z"]); kill(data); put_back(data); start(data); need(latched(data), "no latch"); time.sleep(3)
if room:
    show("recover", "--all"); show("recover", "--group", 1); show("recover", "--group", 0); sh("sed -i 's/max_store_mib = 64/max_store_mib = 128/' fleet/fleet.toml"); show("apply", timeout=30)
need(recover("--all"), "no recovery"); show("status", "--wait", "30s")
say([call(data, "SESSION.GET", f.tag(n) + "s") for n in (0, 1)])
verdict([missing(data, k) for k in keys] == [0, 0, 0], "keys")
