# An older coordinator restarts restored shared hosts

**Found by** an independent tester (a model), from a suspicion in this journal.

**How it showed.** Five shared hosts were half-way from release 6 to release 7. Two stopped, three were restored from snapshots, and the fleet served, healthy, without 20 of 20 saved keys, in four runs of five.
With all five hosts upgraded it latched.

**Cause.** The two upgraded disks had the evidence, but a voter of release 6 coordinated the roll call, and lacks `quorumLacksACommit`.

**Fix.** This build runs beside no voter of release 6: the floor is level 7, [as it was raised to 6 before](../one-release-back.md).
A second reader (a model) found that it still made promises to a coordinator of release 6, which founded an era on them, though nothing was lost in nine tries. A process now promises to no roll call that has one whose claim showed it to be outdated (`TestNobodyPromisesToAnOutdatedCoordinator`).
What served only such peers is deleted: a parcel that no source vouches for, `Split.Unseen`, `Status.Markless`, the front end's refusals below level 7, and four tests of the level in the voter.
A witness's invitation to send long tails and consumers stays, since a witness of release 7 may still be at level 6.

The other way was to have an upgraded voter promise only to an upgraded coordinator. That adds a field and a rule that nothing would need a release later, and cannot mend release 7 itself.

**Cost.** A fleet of release 6 stops once, or passes through release 7, and has this bug for as long as that takes. A fleet of release 7 that is still at level 6 is raised to 7 by the first upgraded leader, and can then go back only to release 7.

**Tests.** `TestAnUpgradeThatSkipsAReleaseStopsAtItsFirstVoterAndChangesNothing`, `TestAFleetWhoseLastUpgradeWasNeverFinishedIsUpgradedUnderLoad`, and [those that changed](../changed-tests/no-voter-below-level-7.md).
