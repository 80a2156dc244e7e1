#!/usr/bin/env python3
"""Promise 291. Programs loop on an MGET of 100 keys, or a DEL with --del, through the proxy, and one group of three dies.
Another connection's INCR of a healthy group's key then stalls. With --control the MGETs have only the dead group's keys."""
from lib import *
PROGRAMS = int(os.environ.get("PROGRAMS", 100))
init(3)
v = Voters().form()
spawn([MUSTER, "proxy"], "proxy.log")
until(lambda: listening(6379), 20, "the proxy")
keys = [f"{{b}}{i}" if CONTROL else f"m{i}" for i in range(int(os.environ.get("KEYS", 100)))]
def loop():
    while True:
        try:
            k = Conn("127.0.0.1:6379", 200)
            while True:
                k("DEL" if "--del" in sys.argv else "MGET", *keys)
        except OSError:
            time.sleep(0.1)
worst, errors = {"c": 0, "a": 0}, []
def probe(key, end):
    k = Conn("127.0.0.1:6379", 100)
    while time.time() < end:
        began = time.time()
        if word(r := k("INCR", key)):
            errors.append(r)
        worst[key] = max(worst[key], round(time.time() - began, 1))
        time.sleep(0.05)
for _ in range(PROGRAMS):
    threading.Thread(target=loop, daemon=True).start()
time.sleep(2)
v.kill(*five("g0"))
ts = [threading.Thread(target=probe, args=(key, time.time() + 8)) for key in worst]
[t.start() for t in ts]; [t.join() for t in ts]
verdict(max(worst.values()) < 5 and not errors, f"the slowest INCR in groups 1 and 2 took {list(worst.values())} s; errors: {errors[:2]}")
