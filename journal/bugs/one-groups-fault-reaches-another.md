# One group's fault can stop another's writes, or its restart

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

**How it shows.** The documents used to say that a fault of one group does not affect the others, and that an honest restart ends in service even while the holders of its marks are down. Neither is true now.

1. A group that has lost its majority waits while two voters of one neighbour are down.
2. In a fleet of two groups, one [saves no write](a-fleet-of-two-saved-unmarked-writes.md) while the other's voters are down. In a larger fleet that takes both neighbours.

**Cause, and why it is open.** Each is the price of a fix for lost writes, and when promises conflict the store refuses or waits.

1. An honest restart leaves the group the same evidence as [a rollback](old-disks-served-while-holders-are-silent.md) of which only those two voters know. Going on is the guess that lost writes.
2. A fleet of two groups has nowhere else to store a mark. While the other group is down, a write changes only this group's disks. So putting those back leaves the same bytes everywhere as a power cut before the write, after which the group must restart by itself.
   Every write that is accepted meanwhile can therefore be [lost unnoticed](unmarked-writes-lost-without-bound.md).

**Other quorums** were reasoned through for the first case, and not built.

- *Store on three of five, and hear three.* The sets still meet, but three restored machines can carry exactly those three. The group would then serve old data while the two that know better are down, which is the mix "bbbdd" in `TestARolledBackGroupWaitsForTheFixedHoldersThatMayHaveItsMark`.
- *The same, and hear eight of the ten.* That is as safe only if the other neighbour has the mark, and it may have been down. Each write would also wait for a third sync, and would stop with only two holders up.
- *More holders.* Any rule that goes on with two silent holders loses the writes that only those two remember. More of them make that less likely, if every write waits for more syncs.

A third case, of holders that had gone back to an older build, [is fixed](no-restart-beside-downgraded-holders.md). So is that of [a group with exactly half of the hash slots](a-shrink-retires-the-only-holders.md).

**Meanwhile.** The README's known issues say what to do.

**Cost.** Nothing was changed for these two cases, which are themselves the costs of those fixes.

**Tests.** `TestOpenBugAnHonestRestartWaitsWhileTwoVotersOfANeighbourAreDown` and `TestOpenBugOneGroupsOutageStopsTheOthersWritesInAFleetOfTwo`.

**Obsolete.** Marks, and these tests, were deleted when [witnesses](../witnesses.md) replaced them.
