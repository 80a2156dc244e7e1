# A stuck move raised no alert while its group waited for marks

**Found by** CI.

**How it showed.** `TestAStuckMovePages` failed once. The only group that owned hash slots had frozen one for a dead group, and so refused all writes, and no alert would ever have fired.

**Cause.** A move's age is measured in the log's time, which stands still once the leader holds its entries back for want of marks. Here it stopped at 3.6 s, and the alert needs five.
Such a group had waited for no mark until it came to [go by its own log](a-grown-group-saves-unmarked-writes.md), so the test passed only if the clock got far enough first.

**Fix.** `muster_move_frozen_seconds` is at least the time for which the leader's marks have been late, since no frozen move goes on without them.

**Cost.** The figure can be too high by the time for which marks were late before the freeze. A group that owns every hash slot needs no marks, so that can be as long as its neighbours have been down. The alert still waits 30 s from the freeze.

**Tests.** `server.TestAFrozenMoveAgesWhileMarksAreLate`. `deploy.TestAStuckMovePages` is unchanged.

**A tester** saw the first test fail without the fix. The second passed 19 times in 19, five of them with the move ordered 2 to 40 s after the target had died. Six resizes of a healthy, idle fleet never showed the figure above zero.
