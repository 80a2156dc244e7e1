#!/usr/bin/env python3
"""A group's five voters restart, and one comes back with its clock two hours ahead. Clients keep sending SET ... PXAT for an hour from now.
--control: no clock is wrong."""
from dates import *
f = Fleet(1).start(); g = f.g[0]; time.sleep(2); saved = []
def write(v, key):
    try:
        if Conn(v.addr, 10)("SET", key, "v", "PXAT", instant(3600)) == "OK": saved.append(key)
    except OSError: pass
for n in range(8):
    fast = leader(g); kill(g); start(g); time.sleep(0.01); set_clock(fast, 0 if CONTROL else 7200)
    clients = []
    for i in range(200):
        clients.append(threading.Thread(target=write, args=(fast, f"k{n}-{i}"))); clients[-1].start(); time.sleep(0.015)
    for c in clients: c.join()
    need(f.whole(30), "no restart")
    lost = [k for k in saved if call(g, "GET", k) is None]
    say(f"{fast} is fast, {leader(g)} leads: {len(saved)} saved, {len(lost)} gone")
    if lost: verdict(False, f"{len(lost)} of {len(saved)} confirmed keys are gone an hour early, at restart {n + 1}")
    saved.clear()
verdict(True, "every confirmed key is there")
