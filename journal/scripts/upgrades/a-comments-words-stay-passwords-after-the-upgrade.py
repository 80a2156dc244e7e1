#!/usr/bin/env python3
"""A comment was added to the password file of a fleet of 85a9e87a, and applied. After the changelog's steps, none of its words may log in. --control: no comment."""
from estate import *
f = Estate(1, binary=OLD, shared=True, count=5, secure=True)
assert Client(f)("SET", "k", "secret") == "OK"
comment = "# rotated in March"
if not CONTROL: open("fleet/credentials/passwords", "a").write(comment + "\n")
f.run("apply", check=True); f.wait()
lines = lambda: [l[:6] + "..." if len(l) > 9 else l for l in open("fleet/credentials/passwords").read().splitlines()]
say("the file:", lines())
f.binary = MUSTER; f.install(MUSTER); f.show("upgrade", "--watch", "1s", check=True); f.run("upgrade", "--finish", check=True)
f.setting("witness_hosts = []"); f.run("apply", check=True); f.show("status", "--wait", "10s"); say("the file:", lines())
def reads(word):
    LOGIN[:] = [word]
    return Client(f, 1)("GET", "k") == b"secret"
works = [w for w in comment.split() if reads(w)]
if "--rotate" in sys.argv:
    f.show("rotate", "password", "begin"); f.show("rotate", "password", "finish"); say("the file:", lines())
verdict(not works, f"words that read a session as the default user: {works}")
