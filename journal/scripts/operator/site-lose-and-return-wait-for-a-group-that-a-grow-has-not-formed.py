#!/usr/bin/env python3
"""A zone fails just after a grow has added a group to fleet.toml, and before it is formed. `site lose` should give the serving groups their
slack back. Once the zone is back, `site return` and the same `resize` should end well.

--control: the grow finishes before the zone fails."""
from tools import *

H = hosts_fleet(2)
west = [H[i] for i in (3, 4, 23, 24)]
grow = background("resize --groups 3 --timeout 10s", log="resize.log")
while "Version" not in open("resize.log").read() and grow.poll() is None and toml()["groups"] == 2:
    time.sleep(0.005)
if CONTROL:
    grow.wait()
power_off(*west)
say("resize ->", grow.wait(), open("resize.log").read()[-400:])
lose = m("site lose west --timeout 30s", show=True)[0]
m("status", show=True)
for h in west:
    h.start()
time.sleep(5)
back = m("site return west --timeout 30s", show=True)[0]
if back:
    m("status", show=True)
    m("resize --groups 2 --timeout 15s", show=True)
m("resize --groups 3 --timeout 20s", show=True)
if back:
    m("site return west --timeout 30s", show=True)
healthy = m("status --wait 20s", show=True)[0]
verdict(bool(lose or back or healthy), f"site lose -> {lose}, site return -> {back}, and at the end status --wait -> {healthy}")
