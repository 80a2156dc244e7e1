# `replace` refused a disk that had room

**Found by** an independent tester (a model), on real processes.

**How it showed.** It refused a disk with 150 MiB free for a log of 12 MB, and no flag overrode that.

**Cause.** It compared the free space with the store's size in memory. The files are compressed, so that is no lower bound, and no status gives their size.

**Fix.** `replace` gives its order whatever the disk has free, as in release 7. If the voter is not seated in time, the error adds that comparison.

**Cost.** A disk that really is too small fills up before the operator is told.

**Tests.** `upkeep.TestReplaceTriesADiskThatIsSmallerThanTheStoreInMemory`. `upkeep.TestAReplacementNeedsRoomForItsGroupsSessions` is unchanged, and now covers the comparison in that error.

## A bound that holds

A leader's status now has `copy_bytes`: the size on disk of the last snapshot that it wrote, scaled down if the store has shrunk since. `replace` refuses a disk with less than that, before it gives an order.
A replacement never keeps its old log, so it must write such a snapshot. It needs room for a second at its first checkpoint, which leaves the estimate a margin of two.

The figure is zero, and nothing is refused, under a leader of release 7 or one that has kept its files and written no checkpoint since. It is too low for a store that has grown since its snapshot. Both cases are as before.

**Tests.** `upkeep.TestReplaceRefusesADiskThatIsSmallerThanItsLeadersSnapshot` and `storage.TestTheRoomForACopyFollowsTheLastSnapshotAndAStateThatShrinks`.
