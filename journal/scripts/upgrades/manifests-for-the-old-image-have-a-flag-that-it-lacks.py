#!/usr/bin/env python3
"""kubernetes.md: "To roll back, run it with the old image." The old binary must know every flag of those manifests. --control: no gateways."""
from estate import *
f = Fleet(2, "--kubernetes", "core", binary=OLD); f.run("user", "add", "udsf", "--role", "write", check=True)
f.setting("witness_hosts = []")
text = f.run("manifests", "--image", "old", "--secrets", "omit", *([] if CONTROL else ["--udsf-storage", "core/amf"]), binary=MUSTER, check=True)[1]
commands = {tuple(re.findall(r'- "?([^"\n]+)', block)) for block in re.findall(r"args:\n((?: +- .*\n)+)", text)}
commands |= {tuple(w.strip(' "') for w in line.split(", ")) for line in re.findall(r"args: \[(.*)\]", text)}
assert commands
helps = {c[0]: sh([OLD, c[0], "--help"], check=True)[1] for c in commands}
suspects = {(c[0], w) for c in commands for w in c if w.startswith("--") and w.split("=")[0] not in helps[c[0]]}
unknown = [out for s in suspects if "unknown flag" in (out := sh([OLD, *s, "--help"])[1])]
verdict(not unknown, f"{sorted(helps)}: {unknown}")
