#!/usr/bin/env python3
"""The fleet has id_window_seconds = 30, which fleet.toml allows. The gateway starts without a word, and a PATCH that is repeated after 100 s
with its idempotency-key is applied again, though udsf.md promises two minutes with no condition. --control keeps the default window."""
from rig import *
import rig
def init_and_edit(*args, **kw):
    out = muster(*args, **kw)
    if args[0] == "init" and not CONTROL:
        text = re.sub(r"(?m)^id_window_seconds.*\n", "", open("fleet/fleet.toml").read())
        open("fleet/fleet.toml", "w").write("id_window_seconds = 30\n" + text)
        muster("apply", "--force")
    return out
rig.muster = init_and_edit
Fleet(1); g = Gateway()
g.put("r", {"tags": {"charges": ["first"]}})
patch = lambda: g("PATCH", "records/r/meta", [{"op": "add", "path": "/tags/charges/-", "value": "once"}], {"3gpp-Sbi-Request-Info": "idempotency-key=k1"}).status
began, first = time.time(), patch()
while time.time() - began < 100:
    g.put("other"); time.sleep(1)
second, meta = patch(), g("GET", "records/r/meta").body.decode()
verdict(meta.count("once") == 1, f"the copies got {first} and {second}, {time.time() - began:.0f} s apart, and left {meta}")
