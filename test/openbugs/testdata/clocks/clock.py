#!/usr/bin/env python3
"""clock.py PID WALL MONO FIXED: fakes the clocks of one of our own processes, which must be stopped (x86-64).
WALL and MONO are offsets in seconds; FIXED, unless 0, is the second at which the wall clock stands. The machine's clock is untouched."""
import os, re, struct, subprocess, sys, tempfile
CODE = bytes.fromhex("4c8b05e9ffffffb8e40000000f054c3b05dbffffff75e983ff017720741b4c8b05d3ffffff4d85c074084c890648894608c34c8b05afffffff4c0106c3")
def fake(pid, wall=0, mono=0, fixed=0):
    first, last = (int(x, 16) for x in next(l for l in open(f"/proc/{pid}/maps") if "[vdso]" in l).split()[0].split("-"))
    m = os.open(f"/proc/{pid}/mem", os.O_RDWR)
    image = os.pread(m, last - first, first)
    spare = len(image) - 112
    if not any(image[spare:]):
        with tempfile.NamedTemporaryFile() as t:
            t.write(image); t.flush()
            entry = int(re.search(r"(\w+) T __vdso_clock_gettime\b", subprocess.check_output(["nm", "-D", t.name], text=True))[1], 16)
        os.pwrite(m, CODE, first + spare + 24)
        os.pwrite(m, b"\xe9" + struct.pack("<i", spare + 24 - entry - 5), first + entry)
    else:
        assert image[spare + 24:].startswith(CODE)
    os.pwrite(m, struct.pack("<qqq", wall, mono, fixed), first + spare)
    os.close(m)
if __name__ == "__main__":
    fake(*map(int, sys.argv[1:]))
