"""Additions to lib.py, for wrong clocks."""
from lib import *
import clock
def set_clock(v, ahead):
    v.signal(signal.SIGSTOP); time.sleep(0.02); clock.fake(v.p.pid, ahead); v.signal(signal.SIGCONT)
def fast_leader(g, ahead):
    """Returns the leader, whose wall clock alone is then so many seconds ahead."""
    for _ in range(5):
        l = leader(g); set_clock(l, ahead); time.sleep(1.5)
        if leader(g) is l: return l
        set_clock(l, 0)
    setup_failed("the leader keeps changing")
def instant(seconds): return int((time.time() + seconds) * 1000)
