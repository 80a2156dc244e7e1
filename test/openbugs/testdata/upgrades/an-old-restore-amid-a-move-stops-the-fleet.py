#!/usr/bin/env python3
"""An upgraded, unfinished fleet of 85a9e87a, with a manual roll call, has a stuck move, and the old command restores a backup. The move's obstacle goes eight seconds later.
--control: the fleet was never upgraded. --new: this release's command restores."""
from estate import *
f = Estate(2, "--roll-call", "manual", binary=OLD)
fill(Client(f), 400, 20000, 40); before = dump(Client(f), False); f.run("backup", "--to", "b", check=True)
for f.binary in () if CONTROL else (LAST, MUSTER): assert f.roll(f.binary)
ports = ",".join(f"{a.split(':')[0]} . {int(a.split(':')[1]) + 2}" for a in f.voters[1])
sh("nft -f - <<X\ntable inet f {\n chain c {\n type filter hook input priority 0;\n ip daddr . tcp dport {%s} meta length > 9000 drop\n}\n}\nX" % ports, check=True)
assert f.run("move", "--hash-slots", "0-8000", "--to", 1, "--timeout", "5s")[0]
f.binary = MUSTER if "--new" in sys.argv else OLD
threading.Timer(8, sh, ["nft flush ruleset"]).start()
restored = f.confirm("restore", "--from", "b")
if not restored:
    f.show("status"); say(sh("cat 10.9.0.?/fleet/logs/g1* | grep -v level=INFO | tail -n 6 | cut -c1-400")[1]); f.confirm("restore", "--from", "b", binary=MUSTER, seconds=0)
healthy = f.healthy(20)
verdict(restored and healthy and not differences(before, dump(Client(f), False)), f"restored at once: {restored}; healthy in the end: {healthy}")
