# A shrink to two groups retired the only holders of a group's marks

**How it showed.** Group 0 could not reach group 1 over UDP, so only group 2 stored its marks. `resize --groups 2` succeeded, and group 2 was stopped. Group 0 was then put on older disks, and served them with no latch.

**Cause.** A group's neighbours are the two before it, which no shrink retires first. But groups 0 and 1 have group 2 for a neighbour, and nothing looked at who had their marks.

**Fix.** Once a leader's routing map gives every hash slot to groups 0 and 1, it no longer counts group 2's receipts. A roll call still asks that group.
Before a shrink to two groups changes `fleet.toml`, or prints the code for `--confirm`, every running voter of the two must have that map, and each group must have stored the other's latest mark.
So neither an earlier write nor a later one has its mark only in a retired group. The command makes the same check before it moves anything, and again at its end.

**What failed.** The first fix was in the command alone, which asked whether the holders were storing marks. A second reader stopped them after such a check would have passed, and real voters lost a saved write with no latch.

**Cost.** A shrink to two groups stops, and retires none, while one of the two stores no marks. It can be run again.
A larger fleet whose hash slots are all in groups 0 and 1 is like a fleet of two: one's outage stops the other's writes.

**A voter without hints.** A voter does not store its routing map, so one that restarted after the command's check counted group 2 again. But the shrink leaves each group exactly half of the hash slots, which its own log shows.
Such a leader now ignores group 2 until it has heard some other group's claims. The cost falls on a larger fleet in which group 0 or 1 has exactly half, and no other group has ever been given a hash slot: its writes need the other of the two.

**What is left.** The restarted voter still counts group 2 while the only claims that it has heard, or the log that it has applied, are from before the last moves. A loss then also needs the other group to store nothing from then on, and a rollback.
The command's last check then fails, except on Kubernetes, where it makes none after the files change. The README has this under [a rollback that no other disk remembers](bug-rollback-that-no-mark-shows.md).

Such a leader sees just what it would if those last moves had never been made and the other group were down, and it must then save writes, since one group's fault is not to stop another. Only a record of the shrink in the group's own log would tell the two apart.
That takes a new kind of entry, which was not built. Ignoring group 2 whenever a group has half was rejected too: a voter that restarts on a snapshot from before a grow to three would need the other group before it could apply that grow.

**A second reader** ran real fleets after a grow from two groups to three, with an empty group 2, and with half of the hash slots in group 0 after a move to group 1. Each restarted by itself after a power cut. With one neighbour then dead, group 0 saved writes while its voters restarted in turn.
By reading, a forged hint cannot change an owner in the map, since that takes the operator's signature. A stale one can turn the rule off, as above.

**Another reader** saw the cost with real voters. In a fleet of three, one `move` from group 2 gave group 0 exactly half. Group 0 then saved no write while group 1 was down, and went on when that was back.
It lasts until some other group is given a hash slot, since none has claims before then. By reading, a fleet that was formed with three groups or more, or whose resize to such a size has finished, gives no group half.
This is [an open bug](bug-one-groups-fault-reaches-another.md). The rule was kept, since it prevents a loss.

**Tests.** `TestAShrinkDoesNotRetireTheOnlyHoldersOfAGroupsMarks`, `TestNoWriteIsSavedOnTheWordOfANeighbourThatMayBeRetired`, and `TestARollbackJustAfterAShrinkLosesNoSavedWrite`, which was seen to fail without the leader's rule.
`TestAVoterThatRestartsAfterAShrinkDistrustsGroup2BeforeItHasAnyHints` checks the rule for a voter without hints, but not with real voters. `TestOpenBugARollbackLosesWritesWhoseHoldersAreNoLongerListed` shows what is left, in the simulator, which is told that the leader's map is stale.
