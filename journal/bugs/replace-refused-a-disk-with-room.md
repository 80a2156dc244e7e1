# `replace` refused a disk that had room

**Found by** an independent tester (a model), on real processes.

**How it showed.** It refused a disk with 150 MiB free for a log of 12 MB, and no flag overrode that.

**Cause.** It compared the free space with the store's size in memory. The files are compressed, so that is no lower bound, and no status gives their size.

**Fix.** `replace` gives its order whatever the disk has free, as in release 7. If the voter is not seated in time, the error adds that comparison.

**Cost.** A disk that really is too small fills up before the operator is told.

**Tests.** `upkeep.TestReplaceTriesADiskThatIsSmallerThanTheStoreInMemory`. `upkeep.TestAReplacementNeedsRoomForItsGroupsSessions` is unchanged, and now covers the comparison in that error.

## A second refusal, also undone

[This patch](../patches/replace-refuses-by-the-leaders-snapshot.diff) had `replace` refuse a disk with less room than the leader's last snapshot takes, scaled down if the store had shrunk.
A tester (a model) showed that it refused a disk with room. That had 20 MiB free, for a copy of 38 MiB, and 161 MiB of spare files, which a voter deletes once it is ordered. It also reclaims drafts, and logs that another covers.
So only the voter can tell how much room it will have, and only after the order. A wrong refusal keeps a voter out with no remedy, which is worse than a late error.
