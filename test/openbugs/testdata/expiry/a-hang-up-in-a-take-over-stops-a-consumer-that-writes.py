#!/usr/bin/env python3
"""A consumer reads, writes and acknowledges through the proxy without pause. Another connection sends OWNER.FENCE and hangs up (its process is killed, or
its library gives up). The take-over waits for the consumer, whose writes wait for the take-over, and so do all other commands. The consumer then misses events.
--control waits for the reply instead."""
from rig import *
f = Fleet(2); proxy(6379); r = Redis("127.0.0.1:6379", 60); r("CLIENT", "UNORDERED")
N, seen, missed, slowest = 24000, set(), [], [0]
for at in range(0, N, 200):
    assert all(isinstance(x, list) for x in r.all([["SESSION.CREATE", f"pdu:{i}", "dead", "x" * 4000] for i in range(at, at + 200)]))
assert r("EVENTS.SUBSCRIBE", "-", "heir", "HANDOVER") == "OK"
def consume():
    c = Redis("127.0.0.1:6379", 60)
    while True:
        page = c("EVENTS.READ", "-", "heir")
        if not isinstance(page, Err):
            missed.append(page[1]); seen.update(e[4][0] for e in page[2]); c("SET", "progress", len(seen)); c("EVENTS.ACK", "-", "heir", page[0])
def bystander():
    c = Redis("127.0.0.1:6379", 60)
    while True:
        began = time.time(); c("GET", "unrelated"); slowest.append(time.time() - began); time.sleep(.02)
background(consume); background(bystander); time.sleep(1)
r.send([["OWNER.FENCE", "-", "dead", "HEIR", "heir"]])
r.read() if CONTROL else (time.sleep(.05), r.close())
assert until(60, lambda: len(seen) + sum(missed) >= N), (len(seen), sum(missed))
verdict(not sum(missed), f"the consumer missed {sum(missed)} of {N} handovers, and an unrelated GET took {max(slowest):.1f} s")
