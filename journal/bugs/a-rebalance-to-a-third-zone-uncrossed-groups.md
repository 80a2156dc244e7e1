# A rebalance to a third zone uncrossed the groups that had yet to move

**Found by** an independent tester (a model). A fleet of two zones, with three hosts for the witnesses in each, got a data host in a third. The first move of `rebalance` took a witness's voter from west to east, while some groups still had three voters there. East then answered alone during a cut, and all five writes that it confirmed were lost with it.

**Cause.** A target host in a third zone ended the crossing for the whole planner, so a witness could have three voters in either zone. Only the plan's result was judged, and that was safe.

**Fix.** There are two parts.
- While any group has three voters in the first zone, a witness whose hosts are in two zones keeps its majority in the other (`witnessCrossing`). That also holds for the witnesses that a grow adds, which had the same fault, and for sixth slots.
- `Config.Rounds` rehearses a plan. A move waits for a later round while it would leave a group less safe than at both ends of the plan, in any order of its round's moves. A plan that has no safe order is refused.

To check a plan in its written order would not do, since a round's moves end in any order, and one group's may pass another's. The rehearsal alone would not do either: it allows a witness of six to have three voters in each zone, and would make a removal move data voters for no need.

**Cost.** Once the last group has moved, a second `rebalance` may even out the witnesses further.

**Tests.** `TestAHostInAThirdZoneSendsNoWitnessToTheFirst`, `TestAMoveWaitsUntilItIsSafe` and `TestAGrowOntoAThirdZoneKeepsTheOldGroupsCrossed`.
