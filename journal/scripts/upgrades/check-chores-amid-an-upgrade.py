#!/usr/bin/env python3
"""STATE CHORE: a fleet of 85a9e87a undergoes one chore, and goes back if status then says "rollback open".
STATE is command (only the operator's binary is new), mixed, new (upgraded, not finished), oldcommand (only the operator's is old) or old."""
from estate import *
state, chore = sys.argv[1:3]
f = Estate(1 if chore == "grow1" else 3 if chore == "regrow" else 2, binary=OLD, shared=chore in ("accept", "halfpart"), secure=chore in ("ownkey", "words"))
Writer(Client(f), 5, edges=False).run(300); time.sleep(1.5)
if state != "old": f.binary = MUSTER
if state == "mixed": assert f.roll(MUSTER, *addrs(1, 2, 3, 11, 12, 13))
if state in ("new", "oldcommand"): assert f.roll(MUSTER)
if state == "oldcommand": f.binary = OLD
before, bad = dump(Client(f), False), []
load = Load(f, 6, 0.05)
def step(ok, what):
    if not ok: bad.append(what); say("FAILED:", what)
def do(*a): step(f.show(*a, timeout=120)[0] == 0, a)
T = ("--timeout", "30s")
def cut(script):
    f.power_off(); sh(script, check=True); f.boot(); time.sleep(6)
if chore == "restore":
    do("backup", "--to", "b"); step(f.confirm("restore", "--from", "b"), chore)
elif chore == "recover":
    cut("rm -r " + " ".join(f.disk(f"g0-s{s}") for s in range(3))); step(f.confirm("recover", "--all"), chore)
elif chore == "lossy":
    cut(f"tar cf old.tar */fleet/data/g0-s?"); f.wait(); time.sleep(1); fill(Client(f), 500, 2000); before = dump(Client(f), False)
    cut("rm -r */fleet/data/g0-s? && tar xf old.tar"); step(f.confirm("recover", "--all"), chore); before = None
elif chore in ("witness2", "witness3"):
    cut("rm -r " + " ".join(f.disk(f"w0-s{s}") for s in range(int(chore[-1])))); step(f.confirm("recover", "--all"), chore)
    if not f.healthy(10): step(f.confirm("recover", "--all"), "groups")
elif chore == "witnessonly":
    f.power_off(*f.witness_hosts); sh("rm -r " + " ".join(f.disk(f"w0-s{s}") for s in range(2))); f.boot(*f.witness_hosts); time.sleep(6)
    step(f.confirm("recover", "--witness", 0), chore)
elif chore in ("site", "darksite"):
    east = f.zone("east")
    f.power_off(*(east if chore == "site" else f.hosts))
    if chore == "darksite": f.boot(*[h for h in f.hosts if h not in east])
    time.sleep(5)
    if f.show("site", "lose", "east", *T)[0]:
        step(f.confirm("recover", "--all"), "recover"); do("site", "lose", "east", *T)
    step(load.served(), "served without east")
    f.boot(*east); time.sleep(3); do("site", "return", "east", *T)
elif chore == "regrow":
    do("resize", "--groups", 2, "--linger", "1s", *T); do("resize", "--groups", 3, *T)
elif chore in ("grow", "grow1"):
    do("resize", "--groups", 3, *T)
elif chore == "keys":
    do("move", "--hash-slots", "100-4000", "--to", 1, *T) if state != "mixed" else 0
    for s in "certificates,authority begin,authority switch,authority finish,password begin,password finish,routes,hints,operator".split(","): do("rotate", *s.split())
    do("move", "--finish"); do("user", "add", "u", "--role", "write", "--max-priority", "new"); do("user", "list")
elif chore == "hosts":
    do("host", "add", "10.9.0.7@east"); f.hosts += addrs(7); f.install(OLD if state in ("old", "command") else MUSTER, "10.9.0.7"); f.boot("10.9.0.7")
    f.power_off("10.9.0.1"); f.hosts.remove("10.9.0.1"); time.sleep(3); do("host", "remove", "10.9.0.1", "--gone", *T); do("rebalance", *T)
elif chore == "accept":
    f.setting("witness_hosts = []"); do("apply"); do("resize", "--groups", 3, *T)
elif chore == "halfpart":
    for h in addrs(11, 12):
        do("host", "add", "--for-witnesses", zoned([h])[0]); f.hosts.append(h); f.install(MUSTER, h); f.boot(h)
    do("rebalance"); f.binary = OLD
elif chore == "ownkey":
    sh("cp -a fleet own && rm own/operator/* && openssl genpkey -algorithm ed25519 -out own/operator/operator.key && "
       "openssl pkey -in own/operator/operator.key -pubout >> fleet/credentials/operators.pem", check=True); do("apply")
    f.dir = "own"; do("rotate", "password", "begin"); do("rotate", "password", "finish"); do("backup", "--to", "b"); f.dir = "fleet"
    f.binary = OLD; do("pull"); do("user", "list"); do("rotate", "password", "begin"); step(f.confirm("restore", "--from", "b"), chore); load.served(); load.jumps.clear(); f.binary = MUSTER
elif chore == "stuck":
    ports = ",".join(f"{a.split(':')[0]} . {int(a.split(':')[1]) + 2}" for a in f.voters[1])
    fill(Client(f), 400, 20000, 8); before = dump(Client(f), False)
    sh("nft -f - <<X\ntable inet f {\n chain c {\n type filter hook input priority 0;\n ip daddr . tcp dport {%s} meta length > 9000 drop\n}\n}\nX" % ports, check=True)
    f.show("move", "--hash-slots", "0-8000", "--to", 1, "--timeout", "5s"); f.show("status")
    step(f.roll(OLD), "rollback"); f.binary = OLD; f.show("status"); f.power_off(); sh("nft flush ruleset"); f.boot(); f.healthy(); do("move", "--hash-slots", "0-8000", "--to", 1, *T)
elif chore == "replace":
    h = "10.9.0.2"; f.power_off(h); sh(f"cp -a {h}/fleet/data d"); f.boot(h); f.wait(); f.power_off(h); sh(f"rm -r {h}/fleet/data; mv d {h}/fleet/data"); f.boot(h); time.sleep(6)
    do("replace", "--all")
def compare(when):
    step(f.healthy(), "healthy " + when); step(load.served(10), "served " + when)
    if before and not bad:
        mine = lambda d: {k: v for k, v in d.items() if not re.fullmatch(rb"n\d", k)}
        step(not report(when, differences(mine(before), mine(dump(Client(f), False)))), "same " + when)
compare("after")
said = f.way_back(); say(said)
if "rollback open" in str(said) and not bad:
    step(f.roll(OLD), "rollback"); f.binary = OLD; compare("back")
    f.power_off(); f.boot(); compare("after a power cut")
    if bad: say(sh("grep -hE 'ERROR|panic' */fleet/logs/* | tail -n 8 | cut -c1-300")[1])
if chore not in ("restore", "lossy"): step(not load.jumps, load.jumps)
verdict(not bad, f"{state} {chore}: {said} {load.calls} writes {load.errors} {bad}")
