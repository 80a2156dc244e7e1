#!/usr/bin/env python3
"""Runs goload/main.go while hash slots move and voters fail at the same time. Arguments: a seed, and the seconds."""
from lib import *
import random
random.seed(sys.argv[1])
program = build("goload")
init(3)
v = Voters().form()
def log(*words): print(time.strftime("%M:%S"), *words, file=sys.stderr)
def move():
    a = random.randrange(16384)
    slots = random.choice([f"{a}-{min(a + random.choice([300, 3000, 8000]), 16383)}"] * 3 + ["0-16383"])
    to = random.randrange(toml()["groups"])
    log("move", slots, to, tail(muster("move", "--hash-slots", slots, "--to", to)[1], 1)[:100])
def fault():
    g, kind = random.randrange(toml()["groups"]), random.choice("kill kill stop down freeze client".split())
    names = [leader(g)] if kind in ("kill", "stop") else five(f"g{g}")
    log(kind, names[0])
    if kind in ("kill", "down"):
        v.kill(*names); time.sleep(random.random() * 2); v.start(*names)
    else:
        targets = [p] if kind == "client" else [v[n] for n in names]
        for t in targets: t.send_signal(signal.SIGSTOP)
        time.sleep(random.random() * 4)
        for t in targets: t.send_signal(signal.SIGCONT)
def storm():
    end = time.time() + int(sys.argv[2])
    while time.time() < end:
        if random.random() < .15:
            resize(v, random.choice([n for n in (2, 3, 4) if n != toml()["groups"]]), "--linger", "3s")
            log("resized", toml()["groups"])
        mover = threading.Thread(target=move)
        mover.start()
        time.sleep(random.random() * .6)
        if not CONTROL: fault()
        mover.join()
        muster("status", "--wait", "60s", check=True)
p = subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
for line in p.stdout:
    if line.startswith("DO "):
        print(storm(), file=p.stdin, flush=True)
    else:
        _, promise, what, right, seen = line.strip().split("\t")
        check(promise, what, right == "true", seen)
if p.wait():
    raise RuntimeError("the program failed")
finish()
