# A shrink to two groups retired the only holders of a group's marks

**How it showed.** Group 0 could not reach group 1 over UDP, so only group 2 stored its marks. `resize --groups 2` succeeded, and group 2 was stopped. Group 0 was then put on older disks, and served them with no latch.

**Cause.** A group's neighbours are the two before it, which no shrink retires first. But groups 0 and 1 have group 2 for a neighbour, and nothing looked at who had their marks.

**Fix.** Once a leader's routing map gives every hash slot to groups 0 and 1, it no longer counts group 2's receipts. A roll call still asks that group.
Before a shrink to two groups changes `fleet.toml`, or prints the code for `--confirm`, every running voter of the two must have that map, and each group must have stored the other's latest mark.
So neither an earlier write nor a later one has its mark only in a retired group. The command makes the same check before it moves anything, and again at its end.

**What failed.** The first fix was in the command alone, which asked whether the holders were storing marks. A second reader stopped them after such a check would have passed, and real voters lost a saved write with no latch.

**Cost.** A shrink to two groups stops, and retires none, while one of the two stores no marks. It can be run again.
A larger fleet whose hash slots are all in groups 0 and 1 is like a fleet of two: one's outage stops the other's writes.

**What is left.** A voter does not store its routing map. If it restarts after the command's check, and leads before it has heard of the last moves, it counts group 2 until it does.
A loss then also needs the other group to store nothing from then on, and a rollback. This was found by reading, and the README has it under [holders that lose a mark](bug-rollback-that-no-mark-shows.md).

**Tests.** `TestAShrinkDoesNotRetireTheOnlyHoldersOfAGroupsMarks`, `TestNoWriteIsSavedOnTheWordOfANeighbourThatMayBeRetired`, and `TestARollbackJustAfterAShrinkLosesNoSavedWrite`, which was seen to fail without the leader's rule.
