#!/usr/bin/env python3
"""Tries one lead of journal/leads-on-owners.md, which the argument names."""
from tools import *


def never_started_host():
    H = hosts_fleet(1, zones=ZONES[:5], witness_zones=None, flags="--witnesses-share-hosts")
    fill(100, 10)
    hosts = ",".join(f"db{i}@{z}" for i, z in zip((1, 2, 3, 4, 6), ZONES))
    m(f"resize --groups 2 --hosts {hosts} --timeout 10s", show=True)
    check("serves", not missing(100, 10))
    up = running(H)
    power_off(*up)
    for h in up: h.start()
    check("restarts", not missing(100, 10, patience=40))
    m("resize --groups 1 --timeout 20s", show=True)
    check("taken back", toml()["groups"] == 1)
    m("status", show=True)
    m("host remove db6 --gone --timeout 20s", show=True)
    m("resize --groups 1 --timeout 20s", show=True)
    works("revoked", "host remove db6 --gone --timeout 20s")
    works("whole", "status --wait 20s")
    works("grows", "resize --groups 2 --timeout 30s")
    check("kept", not missing(100, 10))


def former_witness():
    hosts_fleet(3)
    fill(100, 10)
    must("resize --groups 2 --linger 0s")
    text = open("op/fleet.toml").read()
    open("op/fleet.toml", "w").write(re.sub(r".*# witness 1\n", "", text).replace("witnesses = 2", "witnesses = 1"))
    refused("a witness stays", "apply")
    open("op/fleet.toml", "w").write(text.replace("witnesses = 2", "witnesses = 1"))
    works("one record each", "apply")
    works("whole", "status --wait 60s")
    works("grows on the old disks", "resize --groups 3 --timeout 30s")
    works("whole", "status --wait 60s")
    check("kept", not missing(100, 10))


def missed_shrink():
    H = hosts_fleet(3)
    c = Cluster()
    fill(100, 10)
    for a in c.must("SESSION.GROUPS"): c.must("EVENTS.SUBSCRIBE", a, "gone")
    shrink = background("resize --groups 2 --linger 4s")
    until(lambda: "redirecting" in open("background.log").read(), 60)
    late = next(h for h in H.values() if toml()["voters"][2][0].startswith(h.name + ":"))
    late.link(False)
    check("shrinks", shrink.wait() == 0, open("background.log").read())
    c = Cluster()
    for a in c.must("SESSION.GROUPS"): c.must("EVENTS.UNSUBSCRIBE", a, "gone")
    m("resize --groups 3 --timeout 10s", show=True)
    late.link(True)
    check("grows", until(lambda: m("resize --groups 3 --timeout 30s", show=True)[0] == 0, 60))
    fill(200, 10)
    c = Cluster()
    left = [c("EVENTS.UNSUBSCRIBE", a, "gone") for a in c.must("SESSION.GROUPS")]
    check("no consumer is revived", len(left) == 3 and len(set(left)) == 1, left)
    up = running(H)
    power_off(*up)
    for h in up: h.start()
    works("restarts", "status --wait 60s")
    check("kept", not missing(200, 10))


globals()[sys.argv[1]]()
finish()
