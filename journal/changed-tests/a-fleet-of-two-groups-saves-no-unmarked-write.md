# A fleet of two groups saves no unmarked write

These required that a group with one neighbour saves writes while that one is silent or slow, which [lost data](../bugs/a-fleet-of-two-saved-unmarked-writes.md).

- Ten scenarios need such writes in order to test something else: that a parcel is kept, that a rolled-back era is noticed, or that the feed survives. Each now sets `AllowUnmarked`, the simulator's `unmarked_writes = "allow"`, and is otherwise unchanged.
  They are `TestAFinishedMoveIsOpenWhileItsSourceHoldsTheParcel`, `TestATargetWaitsForTheParcelThatASilentSourceMayHold`, `TestAParcelThatLingersDoesNotDisplaceALaterOrder`, `TestAParcelOutlastsARollbackOfItsTargetThatNoMarkShows`,
  `TestAParcelIsKeptUntilTwoFixedHoldersHaveTheMark`, `TestAMoveFinishesThoughLaterMarksOvertakeEveryReply`, `TestARollbackAcrossAFinishedMoveLatchesEitherSide`, `TestOneBackupRestoredTwiceIsNotTakenForOneEra`,
  `TestARolledBackEraThatOvertakesTheMarkNeitherCoversNorReplacesIt` and `TestTheFeedIsReadAfterARecoverIsRolledBack`.
- `TestWritesAreRefusedWhileNoMarkIsStored` required that writes go on at first. It now requires that none is saved even then, and that the leader says that it refuses writes before the next is sent.
- `TestFormingAGroupDoesNotWaitForHoldersThatHaveNotStarted` keeps its limit for forming, and now also requires five ready voters and a read. It starts the holders before its load.
- In `TestARollbackOverTheVeryLastWriteLatches`, the outage before "the only neighbour has come back" now holds a write, where it used to save one.
- `TestANewLeaderSavesNoWriteWhileTheMarksAreOverdue` has no background load, since a leader that holds a write keeps its place, and the test needs leadership to go round. Its own writes are the same, and it now also requires that none is logged.
- `TestARollbackThatSlipsThroughLatchesThoughAWriteIsHeld` now requires the latch within three seconds, since a later leader would pass the write and latch anyway.
- Nine tests with real voters write to one of two groups while the other is down or stores no marks, in order to test a move, a command or the client. Each now sets `unmarked_writes = "allow"`, and is otherwise unchanged.
  They are `TestASourceHoldsItsParcelUntilAHolderHasStoredTheTargetsMark`, `TestAFrozenMoveFinishesWithoutTheOperatorOrEitherLeader`, `TestTheStatusDoesNotGiveAwayAMovesOrder`, `TestTheKeysForRoutesAreNotRotatedWhileTheHoldersStoreNoMarks`,
  `TestAMoveThatWasFrozenUnderAReplacedKeyFinishes`, `TestAFrozenMoveThatOnlyAReplacedKeyProvesNeedsTheOperatorsWord`, `TestOpenBugAMoveOutOfARecoveredGroupWaitsForItsTargetsUpgrade`,
  `TestAGroupThatIsDownFailsOnlyItsPartOfABatch` and `TestAWriteThatOnlySomeGroupsHaveAppliedIsNotCalledUnapplied`.
- The set-up of `TestHostRemoveRenewsNoKeyWhileTheHoldersStoreNoMarks` and `TestAnUpgradeDoesNotBeginWhileTheHoldersStoreNoMarks` saved writes to make a new mark. It now tries one, and requires that it is not saved.

These pinned the outage behind a held write, which is [now narrower](../bugs/a-held-write-stopped-a-whole-group.md).

- The test that no voter is ready behind a held write is now `TestVotersAreReadyBehindAHeldWriteAndItsLeaderCanStillStop`. `TestAVoterIsNotReadyPastAChangeOfSeatsThatItHasNotApplied` guards the new rule.
- `TestNobodyIsToldOfAWriteUntilItsMarkIsStored` still requires that no reader sees the write, and that readers are told why. The refusal is now `TRYAGAIN`, since other reads go on.
- `TestNoReaderSeesASessionExpireUntilThatIsMarked` lets the leader repeat its mark before it requires that the session is gone. The read used to wait for that, and is now answered at once from before the expiry.

`TestARepairBesideAMoveThatHasNotBegunRevokesTokensInOneWriteAGroup` failed twice on a crowded machine, when its client was rightly told that its reservation in the wiped group was lost. A new client now presents the old token. The checks are the same.

A second reader checked this by reading every change. The old tests needed writes that are now rightly refused, and no limit or seed has changed. The mutants that were removed were of the lapse, which is gone.
With "allow", those scenarios no longer showed what a move does beside silent holders by default, so `TestAFreezeThatHasBeenPassedSendsNoParcel` and `TestAnInstallThatHasBeenPassedIsNeitherServedNorBelieved` now do.
Another reader checked the tests with real voters, by reading. Each needed a write that the fix rightly forbids, and none has lost a check or had a limit changed. The two whose set-up saved writes now also require that such a write fails.
