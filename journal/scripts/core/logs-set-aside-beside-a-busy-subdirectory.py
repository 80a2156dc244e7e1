#!/usr/bin/env python3
"""One old subdirectory of each voter cannot be renamed. Between restores, keys are written and voters restart.
Each key that a restore gives up must stay on the disks."""
from lib import *
f = Fleet(1).start(); g = f.g[0]; save(g, ["first"]); need(show("backup", "--to", "b", "--unencrypted")[0] == 0, "no backup"); marks = []
for v in g: d = [d for d in glob.glob(v.data + "/*") if glob.glob(d + "/*.open")][0]; sh(f"mount --bind {d} {d}", check=True)
kill(g); start(g); need(f.whole(40), "no restart")
for n in range(2):
    marks.append(f"given-up-{n}"); save(g, marks[-1:])
    for vs in g, g[:2]: kill(vs); start(vs); need(f.whole(40), "no restart")
    out = muster("restore", "--from", "b")[1]; m = need(re.search(r"^\s+muster (restore .*--confirm.*)", out, re.M), out)
    need(show(*m[1].split(), timeout=300)[0] == 0, "no restore")
    for vs in g, g[:2], g: kill(vs); start(vs); need(f.whole(40), "no restart")
    time.sleep(4); kept = [[sh(f"grep -rqa {k} {v.data}")[0] == 0 for v in g] for k in marks]; say(kept, [os.listdir(v.data) for v in g[1:3]])
verdict(all(map(all, kept)), "the keys that were given up are on every disk")
