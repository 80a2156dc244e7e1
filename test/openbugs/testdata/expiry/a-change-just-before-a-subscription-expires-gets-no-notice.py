#!/usr/bin/env python3
"""A record changes all the time, and a subscription to it expires. Changes that were confirmed before that instant get no notice, and none is counted.
--control gives it no expiry."""
from rig import *
Fleet(2); g = Gateway(); sink = Sink("127.0.0.1:9900"); g.put("r"); lost, i = [], 0
for n in range(6):
    end = time.time() + 2; made = {}
    g.subscribe(f"s{n}", f"http://127.0.0.1:9900/{n}", ["r"], **({} if CONTROL else {"expiry": instant(2)}))
    while time.time() < end:
        i += 1; g.put("r", {}, {"b": f"<m{i}>"}); made[f"m{i}"] = end - time.time(); time.sleep(.01)
    time.sleep(2); heard = {x["mark"] for x in sink.notices()}
    lost += [round(early * 1000) for m, early in made.items() if early > .01 and m not in heard]
verdict(not lost, f"{len(lost)} of {i} changes got no notice, confirmed up to {max(lost, default=0)} ms before the expiry; counted: {g.lost()}")
