# No take-over on the way to three zones

**Found by** an independent tester (a model). East was lost after the first round of a `rebalance` from two zones to three. `site lose east` showed no plan, and said that a group had "only 2 slots outside the lost sites". That group stayed down, though west had all its writes.

**Cause.** `Config.Crossing` is empty as soon as one data voter is in a third zone, and `site lose` planned a take-over only if it was not. The groups that had yet to move were still crossed.

**Fix.** `Config.RemainingCrossing` lasts for as long as any group has three voters in the first zone. `site lose`, the advice of `status`, and the rule that keeps the second zone from restarting alone all go by it. A group that is spread already keeps its majority, so a take-over restarts it only if its records are lost.
`Crossing` itself is unchanged, since it also says what layout the fleet should have, and `status` must go on failing a half-spread one.

**Still open.** A witness of six passes through three voters in the second zone, which then can stop it and has no majority of it. The tester's case for west passed while the take-over deleted such a witness's records. But nothing holds the old witness back, so `checkHeldBack` refuses that.
No order of moves avoids the state. The likely fix is to hold back every witness that the second zone can block, in `RollCallPlaces` and in that check. It changes a rule of the protocol, and has not been modelled or tried. `TestOpenBugAWitnessHalfwayToThreeZonesStopsATakeOver` shows the refusal.

**Cost.** Until the last group has moved, a roll call needs to hear from outside the second zone, as it did before the first.

**Test.** `TestAZoneIsTakenOverThoughOneVoterIsInAThird`.
