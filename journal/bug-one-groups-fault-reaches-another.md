# One group's fault can stop another's writes, or its restart (open)

**How it shows.** The documents used to say that a fault of one group does not affect the others, and that an honest restart ends in service even while the holders of its marks are down. Neither is true now.

1. A group that has lost its majority waits while two voters of one neighbour are down.
2. A group refuses writes ten seconds after its neighbours' voters have stopped. In a fleet of two groups that takes only one other group's outage.
3. A group waits as in the first case if two voters of a neighbour have gone back to an older build, and none of its own has. With 6876a3c in group 0 and this build in groups 1 and 2, group 1 had not restarted 90 s after a power cut.

**Why it is open.** Each is the price of a fix for lost writes, and when promises conflict the store refuses or waits.

1. An honest restart leaves the group the same evidence as [a rollback](bug-old-disks-served-while-holders-are-silent.md) of which only those two voters know. Going on is the guess that lost writes.
2. A fleet of two groups has nowhere else to store a mark, and [writes without one](bug-unmarked-writes-lost-without-bound.md) could be lost unnoticed. Voters of the group itself are no use, since their disks are the ones in doubt.
3. An older build's answer is the same bytes as [a forged one](bug-hints-key-can-answer-no-mark.md). A leader could take back its record that the holders sign, but a thief could then bring that about while they were down.
   Counting the unsigned answers that show a mark fails too, since an old mark can be replayed. These were reasoned through, and not built.

**Meanwhile.** The README's known issues say what to do.

**Tests.** `TestOpenBugAnHonestRestartWaitsWhileTwoVotersOfANeighbourAreDown`, `TestOpenBugOneGroupsOutageStopsTheOthersWritesInAFleetOfTwo` and `TestOpenBugAGroupDoesNotRestartBesideHoldersThatWereDowngraded`.
