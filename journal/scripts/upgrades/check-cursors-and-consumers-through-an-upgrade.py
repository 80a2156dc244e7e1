#!/usr/bin/env python3
"""A SCAN and a consumer go on through an upgrade from 85a9e87a and its finish. Users with prefixes then share the places for consumers."""
from estate import *
f = Estate(1, binary=OLD, count=6, secure=True); c = Client(f); fill(c, 3000, 10, 4); a = c("SESSION.GROUPS")[0]
say(c("EVENTS.SUBSCRIBE", a, "all")); cursor, keys = 0, set()
def page():
    global cursor
    cursor, some = c("SCAN", cursor, "COUNT", 300, key="x"); keys.update(k for k in some if b"fill" in k); c("SET", f"e{cursor}", 1)
page(); f.binary = MUSTER; f.roll(MUSTER); page(); f.show("upgrade", "--finish"); pages = 2
while cursor != b"0": page(); pages += 1
events = c("EVENTS.READ", a, "all"); say(len(keys), events[1], len(events[2]), pages)
logins = {u: [u, f.run("user", "add", u, "--role", "write", "--prefix", u + ":", check=True)[1].split()[-1]] for u in ("one", "two")}; time.sleep(3)
got = {}
for family in "EVENTS", "EXPIRED":
    for u in "one", "two", "one":
        LOGIN[:] = logins[u]; c = Client(f)
        got.setdefault(family, []).append(sum(not isinstance(c(family + ".SUBSCRIBE", a, f"{u}:{i}"), Err) for i in range(70)))
verdict(len(keys) == 3000 and not events[1] and got == {"EVENTS": [59, 4, 59], "EXPIRED": [60, 4, 60]}, str(got))
