#!/usr/bin/env python3
"""Two groups on two cores carry 7,000 commands a second from 1,500 Go clients, with TLS. One leader is killed, and restarts at once.
Most calls then fail for as long as the load lasts, in both groups, while the clients dial over a thousand times a second.
With --control the same load comes from 150 clients. It needs seven cores, of which the clients have five."""
# May not show: it needs a quiet machine.
from lib import *

in_memory()
fleet = Fleet("--client-tls", "required", "--client-password", "required", witnesses=2, groups=2)
for v in fleet.all:
    v.cores = CORES[:2]
    v.start()
muster("form", check=True)
flags = ["--async", "--ballast", 0, "--values", "json", "--sessions", 5000, "--keep"]
muster("bench", *flags, "--preload-only", check=True)
start = int(time.time()) + 25
bench = spawn([MUSTER, "bench", *flags, "--clients", 150 if CONTROL else 1500, "--timeline", "--start-at", start, "--warmup", "0s",
               "--steps", "200:4s,1000:4s,2500:4s,5000:4s,7000:49s"], "bench.log", CORES[2:])
def dials():
    return int([l for l in open("/proc/net/snmp") if l.startswith("Tcp:")][1].split()[5])
time.sleep(start + 27 - time.time())
leader = fleet.voters[int(sh("grep -h 'elected leader' g0*.log | sort | tail -1")[1].split("slot=")[1][0])]
leader.stop()
leader.start()
time.sleep(start + 47 - time.time())
before = dials()
time.sleep(15)
rate = (dials() - before) // 15
bench.wait()
seconds = timeline(open("bench.log").read())
if len(seconds) < 65:
    no_setup("the benchmark failed: " + " ".join(open("bench.log").read()[-300:].split()))
def failed(first, last):
    return 100 * sum(seconds[s][1] for s in range(first, last)) / sum(sum(seconds[s]) for s in range(first, last))
for s in range(10, 65, 5):
    print(f"{s:3} s  {failed(s, s + 5):3.0f}% failed")
if failed(16, 22) > 1:
    no_setup(f"this machine does not carry the load anyway: {failed(16, 22):.0f}% failed before the kill")
verdict(failed(47, 62) < 5, f"from 20 to 35 s after the kill, {failed(47, 62):.0f}% of calls failed, and there were {rate} dials a second")
