#!/usr/bin/env python3
"""Three voters restart. A proxy that has set 60,000 keys holds every command long after the group serves. In the control, another proxy has set them."""
from lib import *
init(1)
v = Voters().form()
for port in 6379, 6380:
    spawn([MUSTER, "proxy", "--listen", f"127.0.0.1:{port}"], "proxy.log")
    until(lambda: listening(port), 20, "the proxy")
writer = Conn(f"127.0.0.1:{6379 + CONTROL}", 60)
for first in range(0, 60000, 500):
    writer.s.sendall(b"".join(pack(["SET", f"call:{i}", 1]) for i in range(first, first + 500)))
    [writer.read() for _ in range(500)]
v.kill(*five("g0")[:3])
v.start(*five("g0")[:3])
muster("status", "--wait", "60s", check=True)
began = time.time()
reply = Conn("127.0.0.1:6379", 120)("INCR", "calls")
verdict(time.time() - began < 3, f"INCR got {reply!r}, {time.time() - began:.1f} s after the group came back")
