#!/usr/bin/env python3
"""The leader's and a client's clocks are 100 s ahead for 20 s, and are then corrected (window 30 s, so replies live 60 s).
New IDs, from right clocks, must work from then on. --control: no clock is wrong. --default: default window, 300 s ahead for 40 s."""
from lib import *
def test(top):
    error, lasts, toml = (300, 40, "") if "--default" in sys.argv else (100, 20, "id_window_seconds = 30")
    f = F(top, 1, toml=toml); ahead = 0 if CONTROL else error
    f("ONCE", new_id(), "INCR", "n")
    f.clock("g0", sorted(range(5), key=f.leader("g0").__eq__), ahead); time.sleep(.5); t0 = time.time()
    while time.time() < t0 + lasts:
        assert isinstance(f("ONCE", new_id(ahead), "INCR", "n"), int); time.sleep(0.2)
    f.clock("g0", sorted(range(5), key=f.leader("g0").__eq__), 0); fixed = time.time(); bad = []
    while time.time() < t0 + error + lasts + 5:
        r = f("SESSION.CREATE", "s" + new_id(), "smf", "v", "ID", new_id())
        if str(r).startswith("TOOLATE"):
            bad.append(time.time() - fixed)
            if len(bad) == 5: say(r); say(f.run("status"))
        time.sleep(0.2)
    return bool(bad), f"{len(bad)} new writes got TOOLATE" + (f", from {bad[0]:.0f} to {bad[-1]:.0f} s after all clocks were right" if bad else "")
main(test, 500)
