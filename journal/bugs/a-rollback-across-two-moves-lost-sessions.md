# A rollback across two moves lost sessions

**Found by** the author of [an earlier fix](recoveries-one-by-one-lost-a-moves-sessions.md) (a model), in the simulator.

**How it showed.** A hash slot moved twice, or there and back, and every disk went back to before that. `recover` deleted the only copy, and started the hash slot empty.

**Cause.** A founding kept a hash slot's contents only at the very epoch of the log, so only its last move could be made again.

**Fix.** A grant names hash slots whose contents are carried to a later epoch. Their group serves them if it owns them again, and otherwise freezes them for the owner, at the owner's epoch. The rest is the redo that was there.
The earlier attempt was dropped because two groups might send one epoch. So a plan sends an older copy only if it has read the log of every stopped group that can have a later one, and no group sends what a record shows as frozen already.
Two commands that planned from different disks can still make two senders. The target then installs either parcel, and confirms both.

**What failed.** A stopped group whose records vouch for its log is never read, and at first counted as unheard. An independent tester of the fixes (a model) lost the only copy that way: `TestAStoppedGroupWithSoundDisksCostsNoOlderCopy`.

**Cost.** A plan for one group reads more logs. The grant has a new field, which only voters of level 6 are sent. `spec/ownership.pml` models only the redo of a last move.

**What remains.**

| case | what was tried, on paper |
|---|---|
| A group has lost a record too, which an independent tester of the core (a model) found | Putting the redo into the pledges. They are stored one by one, so a killed command could leave only the target's, and nobody would own the hash slot. Fencing and keeping before a second pledge may work, but changes what `spec/pledge.pml` has checked, and was not built |
| A shrink has retired the group with the copy, as a script (in `journal/scripts` of `edbca18c`) shows with the argument 1 | Founding it again on those disks. Its closed records exist to refuse just that, and its voters no longer run |
| The owner is being retired | Dropping that exception. A shrink that has read the source already could close the target while it waits |
| The hash slot was frozen in a second move | Sending the older copy beside that move's empty parcel. The target cannot tell which to install |

**Test.** `TestARollbackAcrossTwoMovesOfAHashSlotKeepsItsSessions`, `TestARollbackAcrossAMoveThereAndBackKeepsItsSessions`, `TestOnlyTheLatestCopyOfAHashSlotIsSentAgain`, and on real processes `TestRecoveriesOneByOneKeepTheOnlyCopyOfHashSlotsThatMovedTwice`.
