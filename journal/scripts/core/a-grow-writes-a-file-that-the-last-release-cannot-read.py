#!/usr/bin/env python3
"""A fleet of one group on five hosts, made by 85a9e87a ($RELEASES/muster-85a9e87a).
Default: it is upgraded, a grow to two groups is interrupted and taken back, and it is rolled back while status says "rollback open".
--command: only the operator's muster is new, and it grows the fleet.
--control: no grow, or with --command the old muster grows it."""
import lib
from lib import *
OLD = RELEASES + "/muster-85a9e87a"
install = lambda binary: sh(f"cp {binary} next && mv next installed", check=True)
f = Hosts.__new__(Hosts)
f.names, f.up, f.all = [f"10.9.0.{i}" for i in range(1, 6)], {}, []
f.network(); install(OLD)
sh([OLD, "init", "--groups", "1", "--hosts", ",".join(f.names), "--client-tls", "off", "--client-password", "off"], check=True)
f.all = [Voter("g", 0, s, a) for s, a in enumerate(tomllib.load(open("fleet/fleet.toml", "rb"))["voters"][0])]
def boot():
    lib.MUSTER = TMP + "/installed"; f.boot(f.names); lib.MUSTER = MUSTER
boot(); sh([OLD, "form"], check=True); save(f.all, ["k"])
sh([OLD, "status", "--wait", "30s"], check=True)
if "--command" in sys.argv:
    say(*sh([OLD if CONTROL else MUSTER, "resize", "--groups", "2", "--timeout", "15s"]))
else:
    install(MUSTER)
    need(show("upgrade", "--watch", "1s")[0] == 0, "no upgrade")
    if not CONTROL:
        grow = spawn([MUSTER, "resize", "--groups", "2"], "grow.log")
        need(wait(lambda: "formed_witnesses" in open(f.names[0] + "/fleet/fleet.toml").read() or grow.poll() is not None, 20, 0.01), "no grow")
        grow.send_signal(signal.SIGINT); grow.wait()
        need(show("resize", "--groups", "1", "--linger", "1s", "--timeout", "20s")[0] == 0, "not taken back")
    if "rollback open" not in show("status")[1]:
        verdict(True, "status does not offer a rollback")
    install(OLD)
    show("upgrade", "--watch", "1s", "--timeout", "10s")
say(sh("grep formed_witnesses fleet/fleet.toml */fleet/fleet.toml; tail -n 3 10.9.0.1.log")[1])
f.power_off(f.names); boot()
r = call(f.all, "GET", "k", seconds=15)
say(sh("tail -qn 1 10.9.0.?.log")[1]); code, out = sh([OLD, "status"]); say("old status:", code, out)
verdict(r == b"saved" and "unknown setting" not in out, f"on the old binary, after a restart, GET gives {r}")
