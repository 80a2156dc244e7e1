# The record of moves as a cache

[The rule changed](../record.md), so the tests that required the old one did too.

| test | change |
|---|---|
| `TestAStaleFolderCanNeitherMoveNorRecover` | It required refusals. Under a new name it has the old folder plan a resize and recover a group, and still requires that the group does not take its hash slots back |
| `TestAMoveFinishesAfterItsSourceHasLostEverything` | It waited for `status` to show an unfinished move, which `status` now sees has finished. It checks the folder after `move --finish` instead |
| `TestABackupAndARestoreFollowMoves`, `TestWhatWouldLeaveAMoveStuckIsRefusedBeforeAnyOrder` | Their moves have no deed, so they are still refused, in other words. The case of a group that is behind the folder is now `TestNothingMovesFromAGroupThatIsOutOfLine` |
| `TestARepeatedOrderGivesARecoveredTargetAnEmptyParcel` | No empty parcel is sent any more. `TestATargetThatHasLostADroppedParcelStartsEmptyOnlyByAPlan` has the same faults. The test of a client's write in that case only has a new name. Two mutants of the empty parcel are gone |
| `TestRecoverFreezesAnUnfinishedMoveAgain` | Unchanged, but its operator now hears that the move has finished, so the mutant that freezes nothing is caught by `TestARolledBackMoveDoesNotDisplaceALaterOrder` instead |
| `TestRandomMoves` | It has more faults, and the check `emptied-in-silence`, so every seed takes another path. **The check `conflict` is weaker:** it skips runs with two folders or a lost one, and groups that have been destroyed. There a contradicted order is now right, since `recover` may reopen two moves as one (seed 119 at the time). Every run must still end with each move finished. A parcel from a destroyed group is not delivered late if the folder has been lost or copied, which is a stated limit |
| `TestAParcelOutlastsARollbackOfItsTargetThatNoMarkShows` | It looked at one instant for the source to say "held", which it does not after a batch has gone to a follower, as one in five does. It now waits for that, and requires the rest as before |
| `TestAMoveDoesNotWaitForTheNextPeriodsMark` | It gave the whole move 250 ms, which failed at seed 51, since the simulator sends one batch in five to a follower and the courier then backs off. It now gives each side 100 ms from its step to a holder's acknowledgement. It catches the same mutant. |
