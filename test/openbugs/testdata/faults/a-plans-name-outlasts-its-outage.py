#!/usr/bin/env python3
"""The second of two zones is paused, and an operator looks at the plan of `site lose`. The zone resumes, and the fleet serves.
It is paused again, and the first plan's name must not be taken. --control: a host of the first zone restarts in between."""
from lib import *
import re
f = Hosts(1, ["east"] * 3 + ["west"] * 3).start()
west = [f.up[h] for h in f.names[3:]]
def pause():
    send(signal.SIGSTOP, *west)
    time.sleep(4)
pause()
name = re.search(r"--confirm (\w+)", muster("site", "lose", "west")[1])
need(name, "no plan is shown")
send(signal.SIGCONT, *west)
need(f.whole(40), "the fleet did not go on")
if CONTROL:
    f.power_off(f.names[:1])
    f.boot(f.names[:1])
    need(f.whole(40), "the host did not return")
save(f.g[0], ["k"])
pause()
out = muster("site", "lose", "west", "--timeout", "15s", "--confirm", name[1], timeout=120)[1]
shown = re.search(r"--confirm (\w+)", out)
verdict(bool(shown), "a new plan is shown" if shown else "the plan of an earlier outage is carried out")
