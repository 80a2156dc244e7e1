# A move kept bars from being copied

**Found by** a tester (a model) of [the copying of bars](a-lossy-recover-lifted-a-bar.md).

**How it showed.** Of two groups, one had a lossy `recover` while the other was paused. Some of its hash slots were then moved to the other. The repair of aliases succeeded and copied no bar, so a barred owner could write in the recovered group for good.

**Cause.** A move closes its target until the repair, and any closed group counted as one that had lost its bars.

**Fix.** A group gives its bars unless it has gone back itself. Every closed group still gets those that it lacks, since a new group has only what its source had.

**Cost.** A lifted bar that has come back goes with such a move, as it did before. Its target now passes it to any other closed group too.

**Test.** `recovery.TestTheTargetOfAMoveStillGivesItsBars`.
