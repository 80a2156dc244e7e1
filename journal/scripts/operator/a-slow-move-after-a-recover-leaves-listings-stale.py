#!/usr/bin/env python3
"""`recover --all` makes a move again, as one parcel. That takes over ten seconds: here 25 MB on links of 20 Mbit/s, to stand for a large store.
Once the parcel has arrived, a listing of the fleet should work through any voter.

--control: the links are fast."""
from tools import *

H = hosts_fleet(3, [""] * 5, [""] * 5)
c, hosts = Cluster(), running(H, witnesses=False)
assert hash_slot("b") <= 4000
for i in range(250):
    c.must("SET", "{b}%d" % i, os.urandom(100000))
for h in hosts:
    h.stop()
for h in hosts:
    sh(f"cp -a {h.dir}/data snapshot{h.n}", check=True)
    h.start()
must("status --wait 60s")
must("move --hash-slots 0-4000 --to 1")
for h in hosts:
    h.kill()
for h in hosts:
    sh(f"rm -r {h.dir}/data && mv snapshot{h.n} {h.dir}/data", check=True)
    h.start()
assert until(lambda: "Moved again" in m("recover --all")[1], 60)
time.sleep(5)
command = background("recover --all --confirm " + re.findall(r"--confirm (\w+)", must("recover --all"))[-1], log="recover.log")
until(lambda: "recovered and serving" in open("recover.log").read(), 60)
for h in [] if CONTROL else hosts:
    sh([*h.inside, *"tc qdisc add dev eth0 root tbf rate 20mbit burst 128k latency 20ms".split()], check=True)
until(lambda: "Not every move" in open("recover.log").read() or command.poll() is not None, 60)
for h in hosts:
    sh([*h.inside, *"tc qdisc del dev eth0 root".split()])
assert command.wait() == 0
say(open("recover.log").read())
must("status --wait 60s --only hash-slots")
time.sleep(20)
stale = [v for v in sum(toml()["voters"], []) if any(
    str(Cluster()("SESSION.SCAN", anchor, 0)).startswith("STALE") for anchor in Conn(v, ("default", password()))("SESSION.GROUPS"))]
verdict(bool(stale), f"20 s after the move has ended, {len(stale)} of 15 voters give anchors that get STALE")
