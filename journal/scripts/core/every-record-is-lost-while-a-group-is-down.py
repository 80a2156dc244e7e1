#!/usr/bin/env python3
"""After a move, every record and group 0's disks are lost, while group 1 is only down. No plan may give its hash slots away unasked."""
from lib import *
f = Fleet(2).start()
keys = [f.tag(0) + str(i) for i in range(20)]
save(f.g[0], keys)
muster("move", "--hash-slots", "0-8000", "--to", 1, check=True)
kill(f.g[0] + f.g[1]); wipe(f.g[0])
lose_records(*f.w)
start(f.g[0]); latched(f.g[0], 10)
if plan("--group", 0, seconds=8)[0]:
    verdict(False, "a plan is offered while group 1 is unheard")
start(f.g[1]); latched(f.g[1])
dead = re.search(r"--dead (\S+)", plan("--all", seconds=0)[1])
need(recover("--all", *(["--dead", dead[1]] if dead else [])), "no recover")
verdict(missing(f.g[1], keys) == 0, "group 1 is to keep the sessions that moved to it")
