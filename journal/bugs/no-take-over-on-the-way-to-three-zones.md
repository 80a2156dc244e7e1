# No take-over on the way to three zones

**Found by** an independent tester (a model). East was lost after the first round of a `rebalance` from two zones to three. `site lose east` showed no plan, and said that a group had "only 2 slots outside the lost sites". That group stayed down, though west had all its writes.

**Cause.** `Config.Crossing` is empty as soon as one data voter is in a third zone, and `site lose` planned a take-over only if it was not. The groups that had yet to move were still crossed.

**Fix.** `Config.RemainingCrossing` lasts for as long as any group has three voters in the first zone. `site lose`, the advice of `status`, and the rule that keeps the second zone from restarting alone all go by it. A group that is spread already keeps its majority, so a take-over restarts it only if its records are lost.
`Crossing` itself is unchanged, since it also says what layout the fleet should have, and `status` must go on failing a half-spread one.

**A witness of six** passes through three voters in the second zone, which then can stop it and has no majority of it. Nothing held the old witness back, so `checkHeldBack` refused the take-over, and no order of moves avoids the state.
Now every witness that has no quorum outside the second zone is held back, and its voter in the third zone counts as one of the first's, since a take-over needs it too. The model has this case already, since six slots can spare two, as five can.
A crossed group's own voter in a third zone no longer counts as the first's. The first zone can go on without it, so it need not know.

**Cost.** Until the last group has moved, a roll call needs to hear from outside the second zone, as it did before the first.

**Tests.** `TestAZoneIsTakenOverThoughOneVoterIsInAThird`, `TestAWitnessHalfwayToThreeZonesDoesNotStopATakeOver`, `TestAWitnessThatTheSecondZoneCanBlockCountsTheOthers` and `TestAGroupsVoterInAThirdZoneDoesNotSpeakForTheFirst`.
