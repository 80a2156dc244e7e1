# Ownership by the records

[The witnesses' records replaced `moves.json`](../ownership.md). Commit `618c572e` has the old tests.

## What is no longer asserted
An old copy of a moved session is not sent again, so no test requires that. Those tests now require one owner, the same as before the fault, and a plan that lists each hash slot which starts empty. That is stricter about owners, and **weaker about sessions**.
Tests of deleted mechanisms went with them: orders recorded but not sent, the recover of a serving group, the archive of deeds, merging, names of grows, `--trust-keys`, and `spec/move.pml`. Their mutants gave way to those of `tools/mutants/owners.go`.

## The simulator
58 scenarios in eight files are replaced by `recovermoves_test.go` and `resize_test.go`.

| old file | asserted | now |
|---|---|---|
| `record` | After any rollback across moves, a session is kept or listed. Thieves and rival operators make no second owner | `TestEveryRollbackAcrossTwoMovesKeepsTheOwnerAndListsWhatIsLost`, `TestRecoverOnBothSidesAtEachStepLeavesOneOwner`, and the same thief and rivals |
| `heldparcel`, `givenback` | A parcel that is the only copy is kept | It is neither sent nor dropped until every record has the step. These also replace the tests in which it waited for marks |
| `lateparcel`, `resourced` | Late or partial parcels revive nothing, and block nothing | The same, with a source or target recovered from its records |
| `named_dead`, `traceless` | Two open bugs showed a second owner | The same faults show none |
| `leftover` | A group that the fleet never formed stays down | `TestARetiredGroupDoesNotRestartByItself` |
| `drain` (in part) | A lent hash slot lets events be read | `TestARecoverLeavesNoEventOutOfReach` |

`RandomMoves` gains witnesses' faults, resizes and rival operators, and its referee requires one owner in every census. Four errors of the harness were corrected after seeds had failed:
- A revocation's token is another group's, and needs no receipt.
- An op's epoch is read when it is applied.
- A witness's lossy recover counts as the loss of its records.
- A destroyed group is not recovered if a grow has founded it meanwhile and it has a leader. The final checks still cover it.

## Real processes
Each test that read `moves.json` reads the records. Each that wrote an order there sends it to the source.

| test | change |
|---|---|
| `TestASourceHoldsItsParcelUntilItsTargetHasDroppedASilentWitness` | Kills a witness where it blocked marks. The text of `status` is in `TestStatusTellsOfAParcelThatIsHeld` |
| `TestAMoveFinishesAfterItsSourceHasLostEverything` | The move is frozen first, since one that has not begun leaves no trace |
| `TestAnInterruptedResizeSaysHowToGoOnAndGivesWayToRecover` | Wipes three disks to latch. No longer expects an unsent order to show in `status`, or to stop a backup |
| `TestAResizeThatWaitedForAnotherDoesNotUndoIt` | A real command from another folder overtakes it, in place of an edit to the file |
| `TestNoOperatorMovesHashSlotsToAGroupThatAShrinkRetires` | The move is refused. Before, it was noticed afterwards. It takes the closing step itself, since that now follows the linger |
| `TestARetiredGroupThatIsRolledBackServesNothing` | Before, it sent its sessions again |
| `TestAGroupThatIsAheadOfTheFleetIsAddedWithoutItsSessions`, `TestARetiredGroupIsAddedWithoutTheSessionsOfItsLaterDisks` | The grow succeeds and serves none of the stale sessions. Before, it was refused |
| `TestAGroupFromBeforeARollbackIsStartedByNoEmptyVoterAndNoLaterBundle`, `TestAGroupOfAnUnfinishedGrowRestartsByItself` | The grow is begun by its founding step. Two variants about the lack of a grow's name are deleted |
| `TestNoCommandBelievesAMoveOfALostGrow` | Was an open bug |
| `TestAShrinkDeliversTheEventsOfAGroupThatIsRecoveredMeanwhile` | The shrink empties the group, since a recover no longer can |
| The repairs of aliases beside a move, and `TestAHostIsNotRevokedWhileARetiredGroupHasSessions` | Set up with no recorded order |
| `TestAnOldFleetFileStopsNoGroupAndIsNotCalledHealthy` | Failed, since its old file now lacks a witness too, for which group 0 rightly waits. It makes the same checks from two groups to three. From one to two it is `TestAFleetThatIsStartedOnAFileWithoutOneOfItsWitnessesWaitsForTheLatest` |

## Second reader
A model that wrote none of this compared it with the diffs since `0224fafd`. **The table is accurate, but "these also replace the tests in which it waited for marks" was not.** No scenario restarted a group unaided on disks from before a step, or changed its leader while the step waited. Those have been [restored](what-the-change-to-witnesses-had-eased.md).
The referee also had an unlisted excuse, for a group whose record was being closed, which is now narrower. `emptied-in-silence` accepts a log with no session in the hash slot, as it did before.
