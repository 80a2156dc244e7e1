#!/usr/bin/env python3
"""SEED SECONDS [--stranded] [--back]: amid a move, one witness dies for good, in a power cut or after the other was away.
`recover --all --dead W` must keep every key. --back: the groups' disks go back to before the moves too, and their keys must be kept."""
from lib import *
import random
random.seed(int(sys.argv[1])); end = time.time() + int(sys.argv[2]); signal.alarm(int(sys.argv[2]) + 300)
f = Fleet(3).start(); data = sum(f.g, []); tags = [f.tag(n) for n in range(3)]; keys = []; stranded, back = "--stranded" in sys.argv, "--back" in sys.argv
def owners(t): return [l.n for g in f.g for l in [leader(g)] if l and not isinstance(call([l], "GET", t, seconds=0), Err)]
def write(): new = [t + str(len(keys)) for t in tags]; save(data, new); keys.extend(new)
def a_move(): t = random.choice(tags); return ["move", "--key", t, "--to", str(random.choice([n for n in range(3) if n not in owners(t)]))]
while time.time() < end:
    dead, other = random.sample(f.w, 2); write(); kept = list(keys)
    if back: time.sleep(1); sh("rm -rf old-*"); snapshot(data)
    if stranded: kill(other); write(); time.sleep(34)
    for _ in range(3): m = a_move(); say(m, muster(*m)[0]); write()
    m = a_move(); mover = spawn([MUSTER, *m] if not back else ["true"], "move.log"); time.sleep(random.uniform(.1, .6)); say("amid", m)
    if stranded: kill(dead); mover.kill(); start(other); time.sleep(34)
    else:
        kill(f.all); mover.kill()
        if back: put_back(data)
        start(other + data); time.sleep(10)
    text = recover("--all", "--dead", f"w{dead[0].n}", quiet=True)
    if not text: show("status"); verdict(False, "no recovery")
    say("\n".join(l[:170] for l in text.splitlines() if re.search("^Group|Deleted|Start empty|Older|Round|Goes on", l)))
    for t in tags:
        if len(wait(lambda: owners(t), 60)) != 1: show("status"); verdict(False, f"{t} has the owners {owners(t)}")
    if back: keys = kept
    if missing(data, keys) != 0: verdict(False, f"{missing(data, keys)} of {len(keys)} keys are gone")
    wipe(dead); start(dead); latched(dead, 15); recover("--witness", dead[0].n, "--dead", f"w{dead[0].n}", quiet=True)
    c, out = muster("status", "--wait", "50s")
    if c: verdict(False, out)
verdict(True, f"{len(keys)} keys were kept")
