# What the change to witnesses had eased

A model that wrote none of that change read its diffs to the tests, from `0224fafd`. This is what it restored, and what no other entry lists. Names omit `Test`.

## The limits for an honest restart
They had gone from 0.4, 2.4 and 40.4 s to 4, 60 and 60 s, and the test had stopped waiting for all five to serve. [The system was changed](../a-quick-restart.md), and both are back.

| old case | limit | case now |
|---|--:|---|
| nothing is wrong | 0.4 s | the same |
| one of five holders is down, or 3 s away | 2.4 s | one of five voters is, in each witness, and it is the leader |
| all five are 3 s away | 40.4 s | a whole witness is, or both are |
| all are emptied, or restored | 0.4 s | a lost record latches, by design. `witnessrollback_test.go` restores witnesses, with no limit |

The first port had taken one *witness* for one holder. That case cannot meet 2.4 s: a founder must take both records, and one round trip takes 6 s.

## Restored
| was | is |
|---|---|
| `sim.ARollbackOfAStepThatAnOperatorHasSeen…`, `AParcelOutlastsARollback…` | `ARollbackOfAStepThatNoRecordHasLosesNoSession`. A running `move --finish` replaces the lost folder |
| `AFreezeThatHasBeenPassed…`, `AnInstallThatHasBeenPassed…`, `ASourceThatGoesBackUnnoticed…`, `ATargetWaitsForTheParcel…`, `AParcelThatLingers…` | the rest of `heldstep_test.go` |
| `LateMarksDoNotKeepALeader…` | `LateReceiptsDoNotKeepALeaderThatCanCommitNothing`, with the same limit |
| `AForgedReceiptSavesNoWrite` | `ADataVoterTakesNoReceiptFromADataVotersCertificate`, since a certificate now vouches for a receipt |
| a backup is refused during a move, in two tests | in `ARestoreLetsAFrozenHashSlotArriveBeforeItLoads` |
| `ATargetThatIsRolledBackJustAfterAMoveLatches` had no wait | it has none again |
| the referee excused a group from the first *attempt* to close its record | only once a grow founds it again |

The other four of the eleven scenarios of moves had successors: `ARollbackAcrossAFinishedMove…`, `AMoveFinishesThoughLaterNotes…`, `AParcelIsHeldUntilEveryRecordHasTheInstall` and `OneRecordAloneSettlesNoStep`. No restored test found a bug.

## Unlisted, and not eased
| where | change |
|---|---|
| `session/replay_test.go` | asks for values, which a scan no longer gives unasked. It expects the same text |
| `frontend/permissions_test.go` | fills in a lookup's name, and demands of `EVENTS.NOTIFY` what it did of `EXPIRED.NOTIFY` |
| `client/reply_test.go` | a new field is expected to be empty |
| `cmd/muster/bundle_test.go` | waits for a restart after another setting, since `roll_call` needs none now |
| `fleet/bundle_test.go` | counts witnesses' certificates, and expects no `moves.json` |
| `NothingIsAllocatedPerCommand` | warms up first, and allows no allocation where it allowed two |
| `test/dns_test.go` | one witness and two, in place of none and one |
| `OpenBugARecoverLeavesOutTheIDs…` | is a limit, for when no record is left. `ALostWriteIsTooLateHoweverFastItsClocksWere` has the fix |

Tests of the archive of deeds, merging, reopened moves, kept orders, names of grows, `footprint_test.go`, and three of `afterloss_test.go` went with their machinery.
So did `NoRepairBeginsBetweenAGroupsClosingAndItsLoss`, which was of the `recover` of a serving group.

## Still weaker
`AFrozenMoveAgesWhileMarksAreLate` has no successor. The age of a frozen move again stands still while its group gets no receipts. Such a group is now unavailable, which pages.

## Second reader
A model read the changes to tests in `46c7463f`. Each adds a test or a demand, narrows an excuse, or removes a wait, so none is easier. It did not compare the restored tests with their originals.
