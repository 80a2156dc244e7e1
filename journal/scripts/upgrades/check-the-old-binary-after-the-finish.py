#!/usr/bin/env python3
"""After `upgrade --finish`, the old binary is installed by mistake, and the power fails. With the new one back, nothing may be lost."""
from estate import *
f = Estate(2, binary=OLD); load = Load(f, 6, 0.05); f.binary = MUSTER
assert f.roll(MUSTER); f.run("upgrade", "--finish", check=True); time.sleep(1)
f.install(OLD); f.show("upgrade", "--watch", "1s", "--timeout", "8s")
f.power_off(); f.boot(); time.sleep(15); f.show("status")
f.install(MUSTER); f.power_off(); f.boot()
verdict(f.healthy() and load.served() and not load.jumps, f"{load.calls} writes {load.jumps}")
