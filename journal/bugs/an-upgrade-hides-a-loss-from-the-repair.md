# An upgrade hides a group's loss, and the repair takes a live session's alias

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

**How it showed.** On real voters, group 0 was recovered at feature level 3 with `--allow-wrong-aliases`, which brought back an ended session and its reservations. The fleet was upgraded before any repair, and the live session's group was then recovered too.
The repair took all eight aliases from the live session. A `recover` by 6876a3c, which has no repair, leaves the same state.

**Cause.** In an upgraded group the repair went by the closings alone, and a recovery below level 4 makes none. So the live session seemed to be the only one that could have come back.

**Fix.** An older build can leave no sign, so the sound recoveries leave one instead. If all five voters have level 4, a `recover`'s order says whether it may lose writes. Its founding then notes in the roster that the group's recoveries are accounted for, unless an earlier one is not.
Any other recovery in a roster casts doubt on that group's hash slots, and on all that have moved, just as it did before the upgrade. An older build drops the note, which only adds doubt.
`recover --all --aliases` ends the doubt if it leaves no pair. While group 0 is in doubt, it writes that only if every group already uses level 4, so it closes no rollback to the build that formed the fleet.

**Cost.** Until then, a fleet that was ever recovered below level 4 asks the operator about more pairs, even if that recovery lost nothing. Orders, rosters and the status each have one more field, snapshots at level 4 one more item, and there is one more signed call.
[A loss that no roster shows](lossy-recover-breaks-aliases.md) needed one more rule.

**A second reader** formed two real groups on this build, rolled them back to 6876a3c, recovered one with that build, and upgraded them again. The old build served from the new rosters and dropped the note. The recovered group stayed in doubt after the upgrade and after a later recovery, and the rollback stayed open.
While it is open, `recover --all --aliases` does not end the doubt. By reading, a restore leaves its groups in doubt too, which the runbook now says.
Another reader ran `make mixed` against 6876a3c with both of the roster's new fields, and it passed. An order has its new flag only if all five voters have level 4.

**Test.** `TestAnUpgradeBeforeTheRepairDoesNotMakeASessionThatHasComeBackLookSound` fails without the fix, as above. So does `recovery.TestInAnyOrderOfRollbacksMovesAndUpgradesNoLiveSessionLosesAnAliasToOneThatHadEnded`.
