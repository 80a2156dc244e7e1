#!/usr/bin/env python3
"""Promise 291. In a pipeline through the proxy, SESSION.DESCRIBE of a healthy group's key fails behind a write to a dead group.
With --control it is SESSION.GET."""
from lib import *
init(2)
v = Voters().form()
spawn([MUSTER, "proxy", "--timeout", "2s"], "proxy.log")
until(lambda: listening(6379), 20, "the proxy")
k = Conn("127.0.0.1:6379", 30)
k("SET", "a", "healthy")
v.kill(*five("g0"))
time.sleep(1)
k.s.sendall(pack(["SET", "b", 1]) + pack(["SESSION.GET" if CONTROL else "SESSION.DESCRIBE", "a"]))
reply = [k.read(), k.read()][1]
verdict(not word(reply), f"the healthy group's read got {reply}")
