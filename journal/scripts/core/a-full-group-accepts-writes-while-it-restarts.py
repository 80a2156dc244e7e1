#!/usr/bin/env python3
"""A group of 32 MiB is full. Its five voters restart six times while clients send SETs, which must get OOM. --control: nothing restarts."""
from lib import *
f = Fleet(1, "--max-store-mib", "32").start(); g = f.g[0]; value = "x" * 100000; accepted = []
used = lambda: int(re.search(rb"used_memory:(\d+)", call([leader(g)], "INFO"))[1]) / 2**20
while call(g, "SET", os.urandom(6).hex(), value) == "OK": pass
def write(v):
    try: accepted.append(Conn(v.addr, 10)("SET", os.urandom(6).hex(), value) == "OK")
    except OSError: pass
for _ in range(6):
    if not CONTROL: kill(g); start(g)
    clients = []
    for _ in range(150):
        for v in g: clients.append(threading.Thread(target=write, args=(v,))); clients[-1].start()
        time.sleep(0.01)
    for c in clients: c.join()
    need(f.whole(30), "no restart"); say(f"{used():.1f} MiB")
verdict(not any(accepted), f"a full group accepted {sum(accepted)} writes, and holds {used():.1f} MiB of 32")
