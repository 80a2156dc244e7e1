#!/usr/bin/env python3
"""A fleet of 85a9e87a, in its default layout, takes every step of the changelog, and gives its witnesses hosts of their own.
Then the data hosts, and no witness's host, go back to snapshots from before that. --control: to snapshots from after it."""
from estate import *
f = Estate(2, binary=OLD, shared=True, count=5)
keys = [f"k{i}" for i in range(40)]
def save(value): assert all(Client(f)("SET", k, value) == "OK" for k in keys)
def take_snapshots():
    for h in f.data_hosts:
        pids = family(f.procs[h].pid)
        [os.kill(p, signal.SIGSTOP) for p in pids]; sh(f"cp -a --sparse=always {h}/fleet {h}/snapshot", check=True); [os.kill(p, signal.SIGCONT) for p in pids]
save("old")
for f.binary in LAST, MUSTER: assert f.roll(f.binary)
f.run("upgrade", "--finish", check=True)
if not CONTROL: take_snapshots()
for h in addrs(11, 12, 13, 14, 15):
    f.run("host", "add", "--for-witnesses", zoned([h])[0], check=True); f.hosts.append(h); f.install(MUSTER, h); f.boot(h)
say(f.run("rebalance", check=True)[1][-500:]); f.wait(); f.show("status")
if CONTROL: take_snapshots()
fill(Client(f), 300, 4000); save("new"); time.sleep(2)
f.power_off(*f.data_hosts)
for h in f.data_hosts: sh(f"rm -r {h}/fleet && mv {h}/snapshot {h}/fleet", check=True)
f.boot(*f.data_hosts)
stale, confirmed, c, start, last = 0, 0, Client(f, 0.5, 1), time.time(), 0
while time.time() < start + 25:
    if c("GET", random.choice(keys)) == b"old": stale, last = stale + 1, time.time() - start
    confirmed += isinstance(c("INCR", "later"), int)
    time.sleep(0.1)
if "--mend" in sys.argv:
    f.show("apply"); time.sleep(12); f.show("status")
    for _ in range(2): f.confirm("recover", "--all", seconds=8); time.sleep(5)
    f.healthy(20); say(c("GET", keys[0]), c("GET", "later"))
verdict(not stale, f"{stale} reads gave a value from before a saved write, until {last:.0f} s after the boot, and {confirmed} writes were confirmed on the old data")
