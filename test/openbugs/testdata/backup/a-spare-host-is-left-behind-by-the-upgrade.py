#!/usr/bin/env python3
"""A fleet of 939c3e24 has six hosts, of which one has no voter. The new binary is installed on all six, `muster upgrade` succeeds,
and so does `muster status --wait`. A host then dies, and `muster host remove --gone` must rebuild its voters on the spare.
--control: the spare's `muster up` is restarted by hand first."""
from rig import *

OLD = release("939c3e24")
f = Hosts(1, binary=OLD, count=6)
f.install(OLD)
f.boot()
f.run("form", check=True)
f.wait()
f.binary, spare, dead = MUSTER, f.hosts[5], f.hosts[2]
assert "ready for the new binary" in f.run("upgrade", "--witnesses-share-hosts", "--watch", "1s")[1]
f.install(MUSTER)
rc, out = f.run("upgrade", "--witnesses-share-hosts", "--watch", "1s", "--timeout", "30s")
say(out.splitlines()[-1])
status = f.run("status", "--wait", "20s")
if spare in out + status[1] and (rc or status[0]):
    verdict(True, "the operator is told about the spare")
assert rc == status[0] == 0
if CONTROL:
    f.stop(spare, sig=signal.SIGTERM)
    f.boot(spare)
f.stop(dead)
time.sleep(5)
rc, out = f.run("host", "remove", dead, "--gone", "--timeout", "45s", timeout=120)
say("the spare's log:", open(f"{spare}.log").read().splitlines()[-1])
verdict(rc == 0, f"`host remove --gone` exits {rc}: " + out.split("muster: ")[-1].splitlines()[0])
