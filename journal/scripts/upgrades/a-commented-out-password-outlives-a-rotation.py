#!/usr/bin/env python3
"""Under 85a9e87a an operator put in a new password, and kept the generated one in a comment. After the upgrade and a rotation
that one must not log in. --control: no comment. --first: instead, a comment stands before the only password, and is mended with this build."""
from estate import *
f = Estate(1, binary=OLD, shared=True, count=5, secure=True)
assert Client(f)("SET", "k", "secret") == "OK"
path = "fleet/credentials/passwords"
former, own = open(path).read().strip(), "our-own-long-password-1234567890"
first = "--first" in sys.argv
open(path, "w").write(f"# production\n{own}\n" if first else f"{own}\n" + f"# was {former}\n" * (not CONTROL))
f.run("apply", check=True); f.wait()
f.binary = MUSTER; f.install(MUSTER)
# The upgrade now refuses that file, so the operator mends it.
f.show("status"); f.show("upgrade", "--watch", "1s"); open(path, "w").write(own + "\n"); f.show("apply")
f.show("upgrade", "--watch", "1s", check=True); f.run("upgrade", "--finish", check=True)
f.setting("witness_hosts = []"); f.run("apply", check=True); say("healthy:", f.healthy(10))
def reads(word):
    LOGIN[:] = [word]
    return Client(f, 1)("GET", "k") == b"secret"
say("own:", reads(own), "commented out:", reads(former))
f.show("rotate", "password", "begin"); f.show("rotate", "password", "finish"); time.sleep(2)
verdict(not reads(former), f"after a rotation the commented-out password logs in: {reads(former)}; it is the only one: {open(path).read().split() == [former]}")
