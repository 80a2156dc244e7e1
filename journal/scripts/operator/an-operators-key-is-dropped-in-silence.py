#!/usr/bin/env python3
"""A second operator's public key, saved with a byte order mark, is appended to operators.pem. `apply` should admit it, or refuse the file.

--indented: it is pasted with an indent instead. --control: it is plain."""
from tools import *

hosts_fleet(1, [""] * 5, [""] * 5)
key = sh("openssl genpkey -algorithm ed25519 | tee key | openssl pkey -pubout", check=True)[1] + "\n"
with open("op/credentials/operators.pem", "a") as f:
    f.write(key if CONTROL else re.sub("(?m)^(?=.)", "  ", key) if "--indented" in sys.argv else "\ufeff" + key)
if m("apply", show=True)[0]:
    verdict(False, "the file is refused")
sh("cp -a op second && cp key second/operator/operator.key", check=True)
time.sleep(2)
status, out = m("user add smf --role read", "second")
verdict(bool(status), f"apply has succeeded, and the new operator's command exits with {status}: {out.splitlines()[0]}")
