#!/usr/bin/env python3
"""Promise 302. A callback fails while one record of 100 kB is written 40 times. That is 4 MB of the 24 MiB that
the host may use, yet notices are lost. With --control the writes are to 40 records."""
from gateway import *
init(3)
Voters().form()
mock(); gateway(8080); subscribe("s")
open("fail-s", "w")
for i in range(40):
    assert put(f"r{i * CONTROL}", {"n": i}, {"b": "x" * 100000}).status in (201, 204)
time.sleep(3)
os.remove("fail-s")
got = lambda: len({re.search(r'"n": (\d+)', n["body"])[1] for n in heard("s")})
until(lambda: got() == 40, 10)
verdict(got() == 40, f"{got()} of 40 notices came; lost: {dict(lost(8080))}")
