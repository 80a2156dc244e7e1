#!/usr/bin/env python3
"""A full group of 32 MiB may grow by 4 MiB for owners. Handovers to a long name are sent in pipelines. --control: one at a time."""
from lib import *
f = Fleet(1, "--max-store-mib", "32").start(); l = leader(f.g[0]); c = Conn(l.addr, 30); made = {}
used = lambda: int(re.search(rb"used_memory:(\d+)", c("INFO"))[1]) / 2**20
for n in range(0, 33000, 100):
    made |= {n + i: r[1] for i, r in enumerate(c.many([["SESSION.CREATE", n + i, "o", "x" * 1024] for i in range(100)])) if type(r) is list}
say(used()); writes = [["SESSION.HANDOVER", k, fence, "o" * 1000] for k, fence in made.items()][:9000]; depth = 1 if CONTROL else 1000
for n in range(0, len(writes), depth): c.many(writes[n:n + depth])
verdict(used() < 36.01, f"used_memory is {used():.2f} MiB, and the bound 36")
