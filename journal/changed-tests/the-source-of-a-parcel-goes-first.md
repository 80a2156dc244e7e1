# The source of a parcel goes first

- The test of that open bug is now `TestASourceKeepsAParcelThatIsTheOnlyCopyAfterAnotherMove`. It has the same moves and loss, and demands the session. In the old one a receipt that was on its way could drop the parcel before any plan, so the new one waits for that receipt to be lost, and requires that the parcel is still held.
- `TestAPlanDoesNotPromiseAParcelThatItsSourceCanDrop` demanded a warning. `TestAPlanCountsOnAParcelThatItsSourceCanDropOnlyIfThatGoesFirst` has the same two plans, and demands that the source be recovered first instead.
- `TestRecoverKeepsAnOvertakenParcelButNotBesideATargetThatMayComeBack` now also confirms the plan without `--dead`, and requires that nothing changes.
- The test of the open bug with two folders is now `TestTwoFoldersDoNotLeaveATargetWaitingForALostParcel`. It has the same faults, demands that no third `recover` is needed, and adds a target with no leader.
- The mutant in which a move lapses once a founding has discarded its pieces survived, since the rule for two folders also covers one. It now removes both rules, and its test is unchanged. The new rule has a mutant of its own.
  A second reader found that weaker, since no test then showed that the older rule is needed. It is, when the target is silent. The mutant again removes that rule alone, and `TestASilentTargetIsNotLeftWaitingForAParcelThatItsSourceHasLost` catches it. The two older tests share their faults with it through a helper, and are otherwise unchanged.
- The simulated operator recovers such a source first, and does not confirm a plan that keeps an old copy beside a sound group with no leader. It also recovers a serving source whose parcel a plan has counted on, and orders no new move from it meanwhile.
  That source may answer that the move contradicts what it knows, but only while it holds an overlapping parcel. Any other group that is out of line without having been lost still fails a run.

A second reader checked these by reading. The four tests have the same faults, and each demands more. The simulated operator does only what the real command does or advises.
That is more help than a run used to get, for a source that a plan has counted on and for a group with no leader beside an old copy, and so is the one new answer that `conflict` accepts. No check of the clients has changed.
