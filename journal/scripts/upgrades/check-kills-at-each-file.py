#!/usr/bin/env python3
"""Each command on keys and users is killed at the Nth change of a file in its folder, and run again. --term sends SIGTERM: exit 0 must then mean that the hosts have the change."""
from estate import *
import ctypes, select
libc = ctypes.CDLL(None)
f = Estate(1, shared=True, count=5, secure=True); load = Load(f, 2, 0.2); bad = []
sig = signal.SIGTERM if "--term" in sys.argv else signal.SIGKILL
def killed(n, args):
    fd = libc.inotify_init()
    for d in "fleet", "fleet/operator", "fleet/credentials", "fleet/hosts": libc.inotify_add_watch(fd, d.encode(), 0x80 | 0x200)
    sh("rm -f killed.log"); p, seen = f.background(*args, log="killed.log"), 0
    while seen < n and p.poll() is None:
        if select.select([fd], [], [], 0.02)[0]:
            data = os.read(fd, 4096)
            while data: seen, data = seen + 1, data[16 + int.from_bytes(data[12:16], "little"):]
    p.send_signal(sig); os.close(fd)
    return p.wait()
steps = ("rotate operator,rotate authority begin,rotate authority switch,rotate authority finish,rotate password begin,rotate password finish,rotate routes,rotate hints,"
         "user add u --role write,user set u --role read,user rotate u begin,user rotate u finish,user remove u").split(",")
for n in map(int, os.environ.get("POINTS", "1 2 3 4 5 6 8 11 14").split()):
    for s in steps:
        if killed(n, s.split()) == 0:
            if f.run("status", "--wait", "2s", "--only", "bundle")[0] == 0: continue
            say(n, s, "exited 0, and the hosts lack it:", open("killed.log").read()); bad.append((n, s))
        rc, out = f.run(*s.split())
        if rc: say(n, s, "again ->", out[-300:])
        if f.run("status", "--wait", "12s")[0]: say(n, s, rc, out); f.show("status"); bad.append((n, s)); f.show("apply")
f.power_off(); f.boot()
verdict(f.healthy() and load.served() and not load.jumps and not bad, str(bad))
