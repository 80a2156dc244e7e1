# A roll call waits for the holders of its marks

These tests required a roll call to go on while its holders were silent, which is [the bug](../bugs/old-disks-served-while-holders-are-silent.md).

- `TestAnHonestRestartNeedsNoOperatorWhateverHappenedToTheHolders` has one holder down, or one slow, within the old time limit. With all five slow it allows 40 s more, and still no operator.
  All five down is now `TestAnHonestRestartGoesOnByItselfWhenTheFixedHoldersReturn`, which also forbids a roll call before they return.
- The simulator's `slipThrough` empties the holders for the roll call and then gives them their disks back, where it had them down. The scenarios that use it are unchanged, and start from the same state.
- `TestAMarkThatIsNewerThanASurveysAnswersRaisesNoAlarm` has one holder down and not five. Its mutant is still caught.
- `TestAMarkThatDoesNotVerifyIsIgnored` forges one holder's mark and not five. `TestAMarkUnderAnotherKeyIsNoAnswer` forges all five, and requires a wait and no latch.
- `TestARollbackWhileTheHoldersAreDownLatchesWhenTheyReturn` forbids the old data to be served, where it required that.
- In `TestARestoredGroupLatchesAndItsClientIsToldOfTheLoss` the holders' own group is restarted by `recover`, since its holders are down. That also begins new subdirectories, which is what the step tests.
- `TestMarksAreWrittenInTurnAndDisturbNothingElse` requires an error from a write with no subdirectory. `TestAFloodOfHoldersRepliesDoesNotPileUpForTheLoop` floods with replies that have no mark, and requires a forged one to be dropped.
- The audit's `restartWithoutHolders` and `slipPastHolders`, and the drill's restart beside frozen holders, require that nothing is served while the holders are paused. After that they require what they did before.
  The drill's holders that lose power are no longer awaited while their own holders are down.
- The random runs draw ten holders in one seed of five, where they drew five, and their referee now binds a roll call to every stored mark, whether or not its holders answer.

A second reader checked these, and the two scenes of the drills. The old tests did require the guess. The only longer limit is for five slow holders, which a roll call must now hear, and the audit and the drills forbid more than they did.
But no test of real voters was left in which a serving group latches when a holder returns, so `TestARollbackThatSlipsPastEmptiedHoldersLatchesWhenTheirDisksReturn` restores that.
A third reader checked that test, and `TestMixedBuildsHoldEachOthersMarks`, by reading. Both are new, and replace nothing. The second leaves out two power cuts in a downgrade by groups, which would fail: that is [an open bug](../bugs/one-groups-fault-reaches-another.md), with a test of its own.
