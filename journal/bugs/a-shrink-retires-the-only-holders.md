# A shrink to two groups retired the only holders of a group's marks

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

**How it showed.** Group 0 could not reach group 1 over UDP, so only group 2 stored its marks. `resize --groups 2` succeeded, and group 2 was stopped. Group 0 was then put on older disks, and served them with no latch.

**Cause.** A group's neighbours are the two before it, which no shrink retires first. But groups 0 and 1 have group 2 for a neighbour, and nothing looked at who had their marks.

**Fix.** Once a leader's routing map gives every hash slot to groups 0 and 1, it no longer counts group 2's receipts. A roll call still asks that group.
Before a shrink to two groups changes `fleet.toml`, or prints the code for `--confirm`, every running voter of the two must have that map, and each group must have stored the other's latest mark.
So neither an earlier write nor a later one has its mark only in a retired group. The command makes the same check before it moves anything, and again at its end.

**What failed.** The first fix was in the command alone, which asked whether the holders were storing marks. A second reader stopped them after such a check would have passed, and real voters lost a saved write with no latch.

**Cost.** A shrink to two groups stops, and retires none, while one of the two stores no marks. It can be run again.
A larger fleet whose hash slots are all in groups 0 and 1 is like a fleet of two: one's outage stops the other's writes.

**A voter without hints, or with old ones.** A voter does not store its routing map, so one that restarted after the command's check counted group 2 again. A second reader found that.
The command now logs the whole map in groups 0 and 1 before that check, with the entry that renews a deed, and a leader adds its own log's map to its hints.
A process that restarts is seated only once it has applied that entry. The command sends it twice for the sake of one that only lags: every later leader has the second entry, which came with the news that the first is committed.
It costs two entries in each group, and a shrink to two groups now needs feature level 3, as that entry does. The command says so before it moves anything.

**A rule that fell short.** A shrink leaves each of the two exactly half of the hash slots, so at first such a leader ignored group 2 until it had heard some other group's claims. Old claims turned that off.
It also stopped the writes of a group that had exactly half in a larger fleet, while one of its neighbours was down, as another reader saw with real voters. That rule is gone.

**A second reader** of that rule found, by reading, that a forged hint cannot change an owner in the map, since that takes the operator's signature.

**Tests.** `TestAShrinkDoesNotRetireTheOnlyHoldersOfAGroupsMarks` was seen to fail without the fix: the shrink succeeded. With the leader's rule and without the command's check, it fails on a move that cannot finish.
`TestARollbackJustAfterAShrinkLosesNoSavedWrite` was seen to fail without the leader's rule, which `TestNoWriteIsSavedOnTheWordOfANeighbourThatMayBeRetired` checks in the simulator.
`TestAVoterThatRestartsAtTheEndOfAShrinkSavesNoWriteOnTheWordOfGroup2` uses real voters, and fails if the map is not logged. `server.TestALeaderDistrustsGroup2AfterAShrinkWhateverItsHints` has the old hints and the group with half, and catches a mutant.
No test depends on the second entry.

**A tester** shrank real fleets of three and four groups while the leaders of groups 0 and 1 were killed, and restarted them so that one of the two sent no hints. With that one then down, the other saved no write, whichever it was. A fleet of `6876a3c`'s voters shrank too, and kept every session.

**Obsolete.** Marks, and these tests, were deleted when [witnesses](../witnesses.md) replaced them.
