# A grow that was refused left a lost move in the record, and then could not be finished

**Found by** one of the project's own tests or drills.

**How it showed.** `TestResizeGivesNoSessionsToAGroupThatIsAheadOfTheFleet` failed once on a crowded machine. A fleet had gone back to before a grow, but for the added group's disks.
The resize rightly refused those, and said to move them away. It then refused the empty disks too, each time that it was run. No session was lost.

**Cause.** The added group's voters had lived long enough to store the deeds of the lost time. The plan learned that move from them, and the command saved the plan's record before it refused the group.

**Fix.** `resize` refuses such a group before it saves anything.

**What is left.** Other commands that save the record can still learn the move, if they are run before the disks are moved away. A second reader saw `move --finish` do so, in `TestOpenBugAnotherCommandRecordsAMoveOfTheLostTime`.
They were not made to refuse. The deeds are genuine, and look the same when the other groups went back by accident and the added group has the only copy of its sessions. `recover` must then learn the move, and `move --finish` must stay able to end a frozen one.
Only the operator knows which time is to go on. Moving the directories away and deleting `moves.json` says so, and the test checks that the grow then succeeds.

**Cost.** One more look at the added groups that have hash slots. While it refuses, `resize` finishes no earlier move, which `move --finish` still does.

**Test.** `TestARefusedGrowLeavesNoMoveOfTheLostTimeInTheRecord`, which was seen to fail without the fix.

**Since then** [the witnesses' records say who owns a hash slot](../ownership.md), which removes the cause. The test is `TestNoCommandBelievesAMoveOfALostGrow`.
