# A slow follower of a small store was sent one snapshot after another

**Found by** `TestOneSnapshotIsEnoughHoweverLongItTakesToStore`, when it was first played with a data group.

**How it showed.** A follower whose syncs take 45 s stored a snapshot, and was at once sent the next. It had had four after ten minutes.

**Cause.** Once a follower trails by minutes, the leader kept its entries only while they were smaller than two snapshots. A few dozen entries that only move log time outweigh a store of two sessions. Witnesses had no part in it.

**Fix.** The entries also stay while they fit in one window, since one sync then stores them all. That costs at most a window of memory.

**Test.** That scenario, with seed 1 and `-kind data`, failed without the fix.
