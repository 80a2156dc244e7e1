#!/usr/bin/env python3
"""A fleet of 85a9e87a, in its default layout, takes every step of the changelog, and accepts sharing (not with --unasked).
Three hosts lose power beside the other two, and come back on snapshots from before the upgrade, binary and all. The witnesses must latch.
--control: the same snapshots, but with the new binary."""
from estate import *
f = Estate(2, binary=OLD, shared=True, count=5)
keys, three = [f"k{i}" for i in range(40)], addrs(*map(int, os.environ.get("THREE", "123")))
def save(value): c = Client(f); assert all(c("SET", k, value) == "OK" for k in keys)
save("old")
for h in three:
    pids = family(f.procs[h].pid)
    [os.kill(p, signal.SIGSTOP) for p in pids]; sh(f"cp -a --sparse=always {h}/fleet {h}/snapshot", check=True); [os.kill(p, signal.SIGCONT) for p in pids]
f.wait(); f.binary = MUSTER; assert f.roll(MUSTER); f.run("upgrade", "--finish", check=True)
if "--unasked" not in sys.argv: f.setting("witness_hosts = []"); f.run("apply", check=True); f.wait()
save("new"); time.sleep(2)
f.power_off(*three)
sh("nft -f - <<X\ntable inet f {\n chain c {\n type filter hook input priority 0;\n ip daddr {%s} drop\n}\n}\nX" % ",".join(three), check=True)
time.sleep(8)
for h in three: sh(f"rm -r {h}/fleet && mv {h}/snapshot {h}/fleet", check=True)
f.install(MUSTER if CONTROL else OLD, *three); sh("nft flush ruleset"); f.boot(*three)
stale, confirmed, c, start = 0, 0, Client(f, 0.5, 1), time.time()
while time.time() < start + 25:
    stale += c("GET", random.choice(keys)) == b"old"; confirmed += isinstance(c("INCR", "later"), int); time.sleep(0.1)
f.show("status")
verdict(not stale, f"{stale} reads gave a value from before a saved write, and {confirmed} writes were confirmed")
