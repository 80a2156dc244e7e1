#!/usr/bin/env python3
"""A pipeline waits a timeout for one dead group. Another is killed just after its probe. A program whose own timeout is 2 s
above the proxy's then sends it all again, and an INCR in a third group is applied twice. With --control no second group fails."""
from lib import *
init(3)
v = Voters().form()
spawn([MUSTER, "proxy", "--timeout", "5s"], "proxy.log")
until(lambda: listening(6379), 20, "the proxy")
healthy, second, dead = (key_in(g * 5462 + 1, g * 5462 + 5400) for g in range(3))
v.kill(*five("g2"))
time.sleep(1)
pipeline = [["INCR", healthy], *[["INCR", dead]] * 129, ["INCR", second], *[["SESSION.DESCRIBE", healthy]] * 300, ["INCR", second], ["GET", second]]
def send(fault):
    k, ends = Conn("127.0.0.1:6379"), time.time() + 7
    k.s.sendall(b"".join(map(pack, pipeline)))
    try:
        for i in range(len(pipeline)):
            k.s.settimeout(max(ends - time.time(), 0.001))
            reply = k.read()
            if i == 130 and fault:
                v.kill(*five("g1"))
        say("answered with", round(ends - time.time(), 2), "s to spare:", reply)
        return True
    except TimeoutError:
        say("timed out at reply", i)
send(not CONTROL) or send(False)
count = Conn("127.0.0.1:6379", 30)("GET", healthy)
verdict(count == "1", f"the INCR was applied {count} times")
