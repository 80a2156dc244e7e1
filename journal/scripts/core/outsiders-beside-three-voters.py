#!/usr/bin/env python3
"""Three voters restart without the other two. An old disk of a fourth must be refused though it can dial only one, with no storm of greetings."""
from lib import *
f = Fleet(1).start(); g = f.g[0]; save(g, ["a"]); snapshot(g[3:4]); kill(g[3:4]); start(g[3:4]); need(f.whole(30), "no rejoin"); save(g, ["b"])
kill(g); start(g[:3]); need(f.whole(40, g[:3]), "no restart"); save(g, ["c"])
def rate():
    n = lambda: int(next(l for l in open("/proc/self/net/dev") if "lo:" in l).split()[2]); a = n(); time.sleep(6); return (n() - a) // 6
say("packets", rate()); g[3].gid = 7; blind(g7=g[1:3]); g[3].port += 900; g[3].addr = f"{g[3].host}:{g[3].port}"; put_back(g[3:4]); start(g[3:4])
refused = wait(lambda: g[3].status().get("state") == "refused", 25); say(g[3].brief(), "packets", rate(), rate())
start(g[4:]); verdict(refused and f.whole(30, g[:3] + g[4:]) and not g[3].ready() and missing(g, list("abc")) == 0, "the old disk is refused, and the fifth rejoins")
