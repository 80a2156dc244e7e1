#!/usr/bin/env python3
"""Promise 140. A consumer subscribes after a backup, and has 30 unread events when the fleet is lost. The backup is restored to a new fleet
at the same addresses. The consumer subscribes again, and missed is 0. With --control the restore is to the same fleet."""
from lib import *
init(3)
v = Voters().form()
c = Cluster()
for i in range(30): c("SET", f"k{i}", "old")
muster("backup", "--to", "backup", check=True)
c.everywhere("EVENTS.SUBSCRIBE", "late")
for i in range(30): c("SET", f"k{i}", "new")
if not CONTROL:
    v.kill(*list(v)); shutil.rmtree("fleet"); init(3); v = Voters().form()
say(tail(confirmed("restore", "--from", "backup")))
c = Cluster()
say(c.everywhere("EVENTS.SUBSCRIBE", "late"), c("GET", "k0"))
events, missed = c.drain("late")
verdict(missed > 0, f"{len(events)} events, missed {missed}")
