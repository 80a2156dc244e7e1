#!/usr/bin/env python3
"""One old subdirectory of each voter cannot be renamed. After a restore, restarts should set no more whole logs aside.
--control: it can be renamed."""
from lib import *
f = Fleet(1).start(); g = f.g[0]; save(g, list("abcdefgh"), os.urandom(int(os.environ.get("SIZE", 1000000)))); muster("backup", "--to", "b", "--unencrypted", check=True)
for v in [] if CONTROL else g: d = os.path.dirname(glob.glob(v.data + "/*/*.open")[0]); sh(f"mount --bind {d} {d}", check=True)
def restart(vs): kill(vs); start(vs); need(f.whole(40), "no restart"); save(g, ["k"]); time.sleep(3)
logs = lambda: [len({os.path.dirname(p) for p in glob.glob(v.data + "/*.aside/*.snapshot")}) for v in g]
restart(g); muster(*re.search(r"^\s+muster (restore .*--confirm.*)", muster("restore", "--from", "b")[1], re.M)[1].split(), check=True)
time.sleep(4); before = logs()
for vs in g, g[:2], g, g[2:4], g: restart(vs); say(logs(), [len(glob.glob(v.data + "/*.aside")) for v in g])
say(sh(f"du -sk {g[1].data}/*")[1])
verdict(logs() == before, f"the voters had {before} logs aside after the restore, and have {logs()}")
