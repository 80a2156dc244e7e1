# `recover` and `restore` go by the witnesses' records

All are in `cmd/muster` unless a package is named.

## Ported

| test | it asserted | what asserts that now |
|---|---|---|
| In `record_test.go`: RecoverKeepsWhatWasSavedAfterARollbackThatNobodyNoticed, ARolledBackMoveIsMadeAgainThoughItsTargetIsRecoveredFirst, RecoverFindsARolledBackMoveAfterTheFolderIsLostAndEveryVoterRestarts. In `heldparcel_test.go`: AMoveThatBothGroupsLostNeedsNoThirdRecoverFromAnotherFolder | After both groups of a move go back, each hash slot has one owner, from any folder and in any order, and nothing unlisted is lost | `TestRecoverChangesNoOwnerThoughBothGroupsOfAMoveAreRolledBack`, which checks every canary. **The old copy is no longer salvaged,** so the plan lists a loss where it had none |
| RecoverKeepsTheOnlyCopyOfHashSlotsThatMovedTwice, AFleetThatIsRolledBackPastTwoMovesKeepsItsSessionsByABackup | The same after two moves, and that a backup brings the sessions back | What is [now](an-only-copy-is-kept-again.md) `TestRecoverKeepsTheOnlyCopyOfHashSlotsThatLeftAndCameBack` |
| AnOldFolderGivesNothingBackToAGroupThatHasLostItsDisks, AFolderFromBeforeAGrowNamesTheGroupThatItCannotAsk, EveryCommandDoesWithoutTheFoldersRecord, RecoverBesideASilentGroupIsRefusedUntilThatIsNamedAsDead | An old folder, or a silent group, makes no second owner | `TestAFolderFromBeforeAGrowGivesNothingBackWhileTheNewOwnerIsSilent` and `TestRecoverNeedsOnlyThreeSlotsAndNoOtherGroup`, with nobody named as dead |
| All of `wrongdisks_test.go`, with its open bug | A group on the wrong disks is no second owner later | `TestAGroupThatWasOnOldDisksDuringAnothersRecoveryComesBackAsTheOnlyOwner`, which has the open bug's fault |
| RestoreReadsTheLogsOfALatchedFleet | A restore follows moves that its folder has not seen | `TestARestoreOfALatchedFleetFollowsAGrowThatItsFolderHasNotSeen`. The plan no longer counts a latched group's sessions |
| The five tests of `dead_test.go` that demanded `--dead` for a data group's voters | Three voters out of sight do not serve beside the new era, if the operator is right | `TestRecoverAndRestoreFenceThreeVotersThatAreOnlyPaused` wakes them, and requires that they save nothing and cease to be a quorum. Its first draft wrongly expected all three to leave the era, but followers send no note once their leader has left. For a witness the demand stays: `TestAWitnessBesideThreeSilentVotersIsNotRecoveredUntilTheyAreNamedAsDead`, `rescue.TestFiveEmptyPodsDoNotShowThatTheOldOnesAreDead` |
| TheRecordOfAnOvertakenRestoreConfirmsNothing, TheConfirmationForAServingGroupIsNoGoodAfterTheNextRollback | A confirmation is good once | The same steps under new names, without the folder's record. The rolled-back group now latches |
| ARestoreThatIsUnderWayDoesNotEmptyWhatAColleagueHasRestored | A slow command empties nothing | The colleague restores another backup, since two commands with one plan are now one restore. `sim.TestASlowCommandWithTheSamePlanEmptiesNothing` has that case |
| `test`: ResumingARestoreKeepsWhatOpenGroupsHaveSaved | As named | It really opens one group of two, where it faked the record, and resumes from another folder |
| `test`: ABackupAndARestoreFollowMoves | As named, also for an unfinished move | The same with real moves, and `TestARestoreLetsAFrozenHashSlotArriveBeforeItLoads` |
| `test`: RecoverHasNoPlanUntilOneOfTwoHistoriesIsNamed | As named | The same steps on a witness, since a data group's records now decide |
| `test`: AStolenCertificateIsSentNoSessionsInARestore | As named | The same. The impostor gets the restore's name from a plan, where it read the folder |
| `backups`: AWrongClockOfTheOperatorsMakesNoFreshBackupLookOld | Exactly the fast clocks are refused | The same. The others now stop at the next check, since the fake fleet has no witness |
| APlanOfRecoverLeavesAStandbyAlone | A plan names no standby | Unchanged, but the obstacle is now the witness's outage. `rescue.TestAWitnessIsNotRecoveredOntoAStandby` has the old message |
| The open bug FormStartsAFleetAfresh | | `TestFormIsRefusedThoughOnlyTheWitnessRemembersTheFleet`, and the limit `TestAFleetOfWhichNothingIsLeftIsFormedAsNew` |
| `sim/restore_test.go` | | The same checks. The real procedure replaces the imitation, and is killed and resumed between stages |

Tests that emptied two disks to latch a group now empty three, or five where they need a loss, since three current disks restart it. Their checks are unchanged. An emptied group now reports a rollback.

## Deleted with their machinery

- Salvage, and sources that were recovered first: the rest of `sourcefirst_test.go` and `heldparcel_test.go`, RecoverSendsOnTheOnlyCopyOfHashSlotsThatMovedTwice, and `recovery/oldparcel_test.go`.
- The `recover` of a group that served behind a move, which now latches: RecoverDoesNotWaitToListHashSlotsThatNobodyServes and `recovery/recoverynumber_test.go`.
- `recovery`: ARepairCoversAllOfAGroupThatHasBeenRecoveredAgainSinceItsPlan. A repair now always covers every closed group.

## Second reader
A model that wrote none of this compared it with the diffs since `0224fafd`. **As strict about owners, fences and confirmations, and weaker about sessions,** as the table says: the design gave up the salvage of old copies.
One assertion was lost. `ABackupAndARestoreFollowMoves` no longer saw a backup refused during a move, and neither did any other test. It has been [restored](what-the-change-to-witnesses-had-eased.md).
