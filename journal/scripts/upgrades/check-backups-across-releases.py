#!/usr/bin/env python3
"""A fleet's sessions and consumers go by backups from 85a9e87a to this release, as a stream to a fleet of another size, and back."""
from estate import *
def new(name, groups, port, binary):
    f = Fleet(groups, "--base-port", port, dir=name, binary=binary).up(); f.wait(); return f
a = new("a", 2, 7000, OLD); c = Client(a); w = Writer(c, 3); w.kinds = w.kinds + ["ADDTAG", "RESERVE", "LOOKUP", "TIMER"]
say([c("EXPIRED.SUBSCRIBE", anchor, "billing") for anchor in c("SESSION.GROUPS")])
w.run(1500); time.sleep(1.5); before, bad = dump(c, False), 0
a.run("backup", "--to", "b1", check=True); a.stop()
b = new("b", 3, 8000, MUSTER); assert Estate.confirm(b, "restore", "--from", "b1"); bad += report("up", differences(before, dump(Client(b), False)))
sh(f"{MUSTER} backup --dir b --to - > b2", check=True)
for n in 1, 2: b.run("backup", "--to", f"kept/{n}", "--keep", 2, check=True)
say(sh("ls kept/2; printf XXXX | dd of=$(ls -S kept/2/* | head -n 1) bs=1 seek=99 conv=notrunc")[1]); b.show("backup", "--to", "kept/3", "--keep", 2)
say({d: sh([MUSTER, "verify", "--from", "kept/" + d])[0] for d in os.listdir("kept")}); b.stop()
d = new("d", 1, 9000, OLD); assert Estate.confirm(d, "restore", "--from", "b2", seconds=0); bad += report("down", differences(before, dump(Client(d), False)))
verdict(not bad, f"{len(before)} keys")
