# A grow that was refused left a lost move in the record, and then could not be finished

**How it showed.** `TestResizeGivesNoSessionsToAGroupThatIsAheadOfTheFleet` failed once on a crowded machine. A fleet had gone back to before a grow, but for the added group's disks.
The resize rightly refused those, and said to move them away. It then refused the empty disks too, each time that it was run. No session was lost.

**Cause.** The added group's voters had lived long enough to store the deeds of the lost time. The plan learned that move from them, and the command saved the plan's record before it refused the group.

**Fix.** `resize` refuses such a group before it saves anything. Other commands that save the record, if they are run before the disks are moved away, can still learn the move.

**Cost.** One more look at the added groups that have hash slots. While it refuses, `resize` finishes no earlier move, which `move --finish` still does.

**Test.** `TestARefusedGrowLeavesNoMoveOfTheLostTimeInTheRecord`, which was seen to fail without the fix.
