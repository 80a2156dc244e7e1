#!/usr/bin/env python3
"""Under 85a9e87a an operator put in a new password, and kept the generated one in a comment. After the upgrade
that one must not log in. --control: no comment. The file also begins with a comment."""
from estate import *
f = Estate(1, binary=OLD, shared=True, count=5, secure=True)
assert Client(f)("SET", "k", "secret") == "OK"
path = "fleet/credentials/passwords"
former, own = open(path).read().strip(), "our-own-long-password-1234567890"
open(path, "w").write(f"{own}\n" if CONTROL else f"# production\n{own}\n# was {former}\n")
f.run("apply", check=True); f.wait()
f.binary = MUSTER; f.install(MUSTER)
code, out = f.show("upgrade", "--watch", "1s")
if code and "leave only one password" in out:
    open(path, "w").write(f"{own}\n"); f.run("apply", check=True)
f.show("upgrade", "--watch", "1s", check=True); f.run("upgrade", "--finish", check=True)
f.setting("witness_hosts = []"); f.run("apply", check=True); say("healthy:", f.healthy(10))
def reads(word):
    LOGIN[:] = [word]
    return Client(f, 1)("GET", "k") == b"secret"
verdict(reads(own) and not reads(former), f"the real password logs in: {reads(own)}; the commented-out one: {reads(former)}")
