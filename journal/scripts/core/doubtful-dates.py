#!/usr/bin/env python3
"""Three voters restart, and one's clock is an hour behind. Each command with a date must be refused and not applied, or be applied rightly."""
from dates import *
f = Fleet(1).start(); g = f.g[0]; time.sleep(2); kill(g); start(g[:3]); need(f.whole(40, g[:3]), "no restart")
l = leader(g); slow = next(v for v in g[:3] if v is not l); set_clock(slow, 0 if CONTROL else -3600); time.sleep(12)
at = int(time.time()) + 100; c = Conn(leader(g).addr); new_id = lambda: f"{instant(0)}-{os.urandom(4).hex()}"; bad = 0
for cmds in ([["SET", "k", "new", "EXAT", at]], [["SET", "k", "new", "GET", "EXAT", at]], [["SET", "k", "new", "XX", "PXAT", at * 1000]], [["GETEX", "k", "EXAT", at]], [["GETEX", "k", "EXAT", 1]], [["SET", "k", "new", "EXAT", 1]], [["EXPIREAT", "k", at]],
             [["MULTI"], ["SET", "k", "new", "EXAT", at], ["EXEC"]], [["MULTI"], ["GETEX", "k", "EXAT", at], ["GET", "k"], ["EXEC"]], [["MULTI"], ["SET", "k", "new", "GET", "EXAT", at], ["EXEC"]],
             [["WATCH", "k"], ["MULTI"], ["SET", "k", "new", "EXAT", at], ["EXEC"]], [["ONCE", new_id(), "SET", "k", "new", "GET", "EXAT", at]], [["SET", "k", "new", "EXAT", at], ["SET", "k", "new", "EX", 50]], [["MULTI"], ["SET", "k", "new", "EX", 50], ["EXEC"]]):
    c("SET", "k", "old"); r = c.many(cmds); after = c("GET", "k"), c("TTL", "k"); say(cmds, str(r)[:90], after)
    bad += after[1] > 101 or "ERR" not in str(r) and after == (b"old", -1)
say([x for x in muster("status")[1].splitlines() if "clock" in x])
set_clock(slow, 0); time.sleep(2); r = c("SET", "k", "new", "EXAT", at); say("corrected", r, c("TTL", "k"))
verdict(not bad and r == "OK", f"{bad} wrong")
