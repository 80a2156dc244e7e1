# A group that restarts between a shrink's two closes latches

**Found by** seed 711000005 of `TestRandomMoves`.

**How it showed.** A shrink had emptied a group, and closed one of its records. The group lost its majority before the other was closed, and then latched on its own disks, with "witness 1 has lost its record". It had no hash slots, so no client noticed.

**Cause.** A closed record retires only those whose base is no later. The other's was, so it counted as open, and as the survivor of a lost partner.

**Why it stays.** Two fixes were weighed, and neither was built. If the closed record retired its whole era, a live group that had dropped it would lose its records. If it counted towards the set, a group could restart by itself after a shrink whose other witness was silent, which `TestARetiredGroupDoesNotRestartByItself` forbids.

**It needs no remedy.** The known issues asked for a `recover`, and then the same `resize`. But a shrink asks nothing of a group that it has emptied, so it closes the other record and ends, latch or no latch.

**Tests.** `TestOpenBugAGroupLatchesBetweenAShrinksTwoCloses`, which also requires that the shrink ends, and on real processes `TestAShrinkEndsThoughItsEmptiedGroupHasLatched`.
