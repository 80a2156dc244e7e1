#!/usr/bin/env python3
"""A take-over of 60,000 sessions of 1 KiB, beside a live consumer that wants values. --control: 20,000."""
import sys; sys.dont_write_bytecode = True
from lib import *
f = Fleet(1).start(); N = 20000 if CONTROL else 60000
call(f.g[0], "SET", "a", 1)
addr = next(v.addr for v in f.g[0] if Conn(v.addr, 30)("SET", "a", 1) == "OK")
c, r = Conn(addr, 30), Conn(addr, 30)
for b in range(0, N, 200): c.many([["SESSION.CREATE", f"s{i}", "old", "v"*1024] for i in range(b, b+200)])
need(c("EVENTS.SUBSCRIBE", "a", "c", "HANDOVER") == "OK", "no consumer")
def fence():
    cursor = 0
    while True:
        cursor = int(c("OWNER.FENCE", "a", "old", "HEIR", "new", "CURSOR", cursor)[0])
        if not cursor: return
t = threading.Thread(target=fence); t.start(); got = missed = 0; began = time.time()
while got + missed < N and time.time() < began + 40:
    cursor, m, events = r("EVENTS.READ", "a", "c", "COUNT", 1000); got += len(events); missed += m; r("EVENTS.ACK", "a", "c", cursor)
    if not events and not t.is_alive(): break
verdict(got == N, f"of {N} events it got {got}, and was told of {missed} missed, in {time.time()-began:.1f} s")
