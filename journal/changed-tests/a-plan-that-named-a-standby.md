# A plan that named a standby

The test of `recover` beside a standby required that a mere plan restart the group, which [was the bug](../bugs/a-plan-of-recover-restarts-the-group.md).
`TestAPlanOfRecoverLeavesAStandbyAlone` has the same faults, requires that the standby still stands by, and then that the group is whole once the slot's own host is back.
A second reader checked this: the old test did require the bug.
Two scenarios required the state `refused` of a copy that could still be seated later, which [was the bug](../bugs/a-refused-copy-is-seated-later.md). They are now
`TestACopyThatCannotReachTheLeaderItCopiesSaysWhyItWaits` and `TestACopyOfAWaitingLearnerIsHeldOffUntilThatDies`, and require `waiting` with the same grounds, and that the copy is not ready.
The simulator's demand that a group come to rest accepts that state where it accepted `refused`. It still rejects `waiting` with no grounds.
A second reader checked these two scenarios and that demand. The faults and times are the same, and the old state was a wrong answer. Only the check for advice has gone, since a process that waits gives none.
