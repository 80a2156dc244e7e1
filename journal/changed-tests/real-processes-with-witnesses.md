# Tests of real processes, once witnesses had replaced marks

Two rules changed what is right. Three current disks now restart a group. And a write that is still in a record's tail mends old disks, even in a `recover` that was confirmed as lossy. So a test that wants a latch or a loss first calls `AwaitSettled`, in place of a sleep for a mark. A read is not enough, since it moves only one record.

## Drills
| scene | asserted | asserts now |
|---|---|---|
| `majority`: two empty disks | a latch that outlasts restarts, and a `recover` with no loss | an unaided restart. A new scene has the old assertions with three empty disks, as do two scenes of `resize`. It lets the survivors catch up first, so any loss still fails |
| one superseded backup | a latch, and `recover` | a latch while only two disks are current, and then a restart without that process, which is banned until `replace` |
| one never comes back | a latch with four | a latch with two, and service with three |
| `rollback` | "entries are missing", also while the holders were frozen | the witnesses' evidence. While those are frozen it stays banned and says so, or is `unformed` on five empty disks. It must latch again once they wake |
| `pods`: two scenes waited for the preferred voter to lead | that it did so within 90 s | `PromotePreferred` restarts other leaders until it does. This was set-up, and no promise: by design a voter that is found slow is passed over for a minute, and a leader whose quorum is slow keeps the lead. The one failure came during disk stalls of minutes. Its logs were not kept, so that cause is inferred |
| `drain` | data voters only | 15% of all processes, a third scene with a witness's majority, and that no call to an untouched group fails or takes 10 s |

The recorder asks a witness's processes only whether they are ready: the first ones once a second, and later ones as often as any.

## Ported
| was | is |
|---|---|
| `TestARestoredGroupLatchesAndItsClientIsToldOfTheLoss` | the same, but the witnesses restart twice in place of the holders. With none to ask, it must wait |
| `TestTheKeysForRoutesAreNotRotatedWhileAGroupIsLatched`, `TestANewKeyForOneGroupVoidsNoOthersMarks` | `TestNewKeysForRoutesLiftNoLatch`, which is stricter, since no rotation lifts one |
| a rollback while the holders were down, or emptied | the same for witnesses. The second may no longer serve meanwhile |
| `TestAWholeFleetRestartsUnaidedThoughVotersHaveLeftTheirHomes` | the witnesses lose power and move too |
| the client's two tests of a restore of the whole fleet | the witnesses' disks go back too |
| `TestTheClientRaisesNoAlarmWhenNothingIsLost`, `TestALatchOutlastsRestartsUntilRecoverIsConfirmed`, `TestRecoverDoesNotWaitForABackup` | three disks are emptied, after the others have caught up |
| `TestAnOldCopyCannotOutvoteTheVotersThatHoldAWrite`, and the rollback in `TestARepeatOfALostWriteIsTooLateAndANewOneIsServedAtOnce` | they wait until the write is settled. `TestAnOldCopyAndTwoLaggardsLatchOrHaveTheLastWrite` has the other case |
| `TestPodsNeedNoOperatorOnceTheirOldNodesReturn`, `TestRecoveringBesideLiveVotersUnderTheSameNamesFencesThem` | the witnesses first move to machines that the fault spares. The drill `pods` cuts their power too |
| `TestVotersRejoinAndReadsGoOnWhileTheOnlyOtherGroupIsDown`, `TestAGroupWhoseMarksAreNotStoredIsUnhealthyAndRefusesWrites` | `TestWithNoWitnessNothingIsAnsweredAndVotersStillRejoin` |
| the two tests of one group's outage, one of them an open bug | `TestOtherGroupsOutagesDoNotMatter` |
| `TestMarksThatAreNotStoredPage`, on a made-up series | `TestALostWitnessPagesOnce`, on real faults |
| `TestAGroupThatAnOldFileLeavesOutPages` | the witness restarts on the old file too |
| the tests of a stalled repair of aliases | their set-up plans again if the plan was refused as out of date |
| tests of bundles and users | they count the witnesses' voters too |

## Deleted with their code
The server's tests of holders, their files, their floods, and when a shrink needs them; those of carrying marks in `routes`, and of choosing holders in `fleet`;
and those that blocked marks to test `unmarked_writes`, or the waits of `rotate routes`, `host remove`, `recover`, `move` and a shrink to two groups. `TestNoMoveBeginsWhileAWitnessIsSilent` has what remains of the wait of `move`.

## Second reader
A model that wrote none of this compared it with the diffs since `0224fafd`. **As strict, with one exception.** `TestATargetThatIsRolledBackJustAfterAMoveLatches` had gained a wait, though its point is that none is needed. It has been [restored](what-the-change-to-witnesses-had-eased.md).

The drill `rollback` is stricter, since it no longer sleeps before the kill. No scene of `pods` now requires that the lead return unaided to a preferred voter that is a new pod. That is tuning, but the cause of the failure that led to the change is still unproven.
`ARecoverFromOldDisks…`, `ARestoreOfAllTheDataLatches` and the drill cover what the deleted `TestARollbackJustAfterAShrink…` did, since a shrink changes no group's witnesses.
