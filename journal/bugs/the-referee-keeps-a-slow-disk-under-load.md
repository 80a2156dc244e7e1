# The simulator stopped its clients only for the first group's slow disks

**How it showed.** Seed 92105198 of `TestRandomMoves` failed at `7e522c6`. One voter of group 1 had a disk that was slow and nearly full, and it was never ready. The other four served throughout.

**Found by** the simulator's random runs.

**Cause.** No timeout can help a disk that is slower than the load, so the simulator stops its clients once such a group has had 20 s to recover. It stopped that group's own clients, but in a fleet they all belong to the first group.

**Fix.** It stops the fleet's, until that group has recovered. With that change to the simulator, the same seed passes at the same commit.

**Cost.** Only the simulator has changed. No group's slow disk now has to catch up under load, as the first one's never had to.

**Test.** `sim.TestTheClientsStopForASlowDiskInAnyGroup`.
