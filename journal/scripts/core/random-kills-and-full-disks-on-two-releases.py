#!/usr/bin/env python3
"""SEED SECONDS [--old]: writes of many sizes, while voters are killed (amid roll calls too), disks fill, and last records are torn or damaged.
No saved write may be lost, and no disk may be called damaged unless it is. --old: 85a9e87a forms the fleet, and each start picks a release."""
from lib import *
import random, struct
random.seed(int(sys.argv[1])); end = time.time() + int(sys.argv[2]); signal.alarm(int(sys.argv[2]) + 300)
import lib
old = RELEASES + "/muster-85a9e87a"; mixed = "--old" in sys.argv
if mixed: lib.MUSTER = old
f = Fleet(1); g = f.g[0]
for v in g: os.makedirs(v.data, exist_ok=True); sh(f"mount -t tmpfs -o size=400m,mode=700 none {v.data}", check=True)
for v in f.all: v.start(binary=lib.MUSTER)
f.start(); saved, tried, bad, stop = {}, {}, [], False
def load(n):
    rnd, i = random.Random(n), 0
    while not stop:
        try:
            c = Conn(leader(g).addr)
            while not stop:
                i += 1; k = f"{n}-{i % 40}"; tried[k] = i
                if c("SET", k, b"%d " % i + os.urandom(rnd.choice([1, 100, 4000, 70000, 600000]))) != "OK": break
                saved[k] = i; time.sleep(.02)
        except (OSError, AttributeError): pass
        time.sleep(.2)
threads = [threading.Thread(target=load, args=(n,), daemon=True) for n in range(3)]
for t in threads: t.start()
def boot(vs):
    for v in vs: v.start(binary=random.choice([old, MUSTER]) if mixed else MUSTER)
def last_record(v):
    path = max(glob.glob(v.data + "/*/*.open"), key=os.path.getmtime); b = open(path, "rb").read(); salt = struct.unpack("<Q", b[8:16])[0]; at = last = 20
    while at + 16 <= len(b) and (h := struct.unpack("<QI", b[at:at + 12]))[0] == (salt + at) % 2**64 and h[1] and at + 16 + h[1] + 8 <= len(b) and struct.unpack("<Q", b[at + 16 + h[1]:][:8])[0] == (salt + at + 16 + h[1]) % 2**64: last, at = at, at + 16 + h[1]
    return path, last, at, salt
seen = {v: 0 for v in f.all}
while time.time() < end and not bad:
    time.sleep(random.uniform(1, 3)); how = random.choice(["kill", "all", "call", "call", "full", "tear", "flip"]); vs = random.sample(g, 2); flipped = []
    if how == "full":
        vs = random.sample(g, random.choice([2, 5]))
        for v in vs: sh(f"fallocate -l $(( $(df -B1 --output=avail {v.data} | tail -1) - {random.randrange(300000)} )) {v.data}/filler || cat /dev/zero > {v.data}/filler")
        time.sleep(4); sh("rm -f fleet/data/*/filler")
    else:
        vs = {"all": f.all, "call": g, "tear": g, "flip": vs[:1]}.get(how, vs); kill(vs)
        for v in vs if how in ("tear", "flip") else ():
            path, last, at, salt = last_record(v); fd = os.open(path, os.O_RDWR)
            if how == "flip" and at > 20: os.pwrite(fd, bytes([os.pread(fd, 1, at - 1)[0] ^ 1]), at - 1); flipped.append(v)
            elif how == "tear" and not any(os.pread(fd, 8, at + 8)): os.pwrite(fd, struct.pack("<QI", (salt + at) % 2**64, 9000) + os.urandom(500), at)
            os.close(fd)
        n = sum(v.log().count("msg=promised") for v in g); boot(vs)
        if how == "call":
            wait(lambda: sum(v.log().count("msg=promised") for v in g) > n, 15, .01); time.sleep(random.uniform(0, .1)); vs = random.sample(g, random.choice([1, 2])); kill(vs); t = time.time()
            say("without", vs, f.whole(40, [v for v in g if v.p]), round(time.time() - t, 1)); boot(vs)
    t = time.time()
    if not f.whole(60): show("status"); bad.append("not whole")
    for k, i in list(saved.items()):
        r = call(g, "GET", k)
        if type(r) is not bytes or int(r.split(b" ")[0]) < i: bad.append((k, i, r and r[:60]))
        if bad: break
    for v in f.all:
        text = v.log(); lines = [l for l in text[seen[v]:].splitlines() if re.search("damaged|panic|has lost its record|something else wrote", l)]; seen[v] = len(text)
        if bool(lines) != (v in flipped): bad.append((v, lines[:2]))
    say(how, vs, round(time.time() - t, 1), max(saved.values()))
stop = True
verdict(not bad, str(bad))
