# Replies that are kept for longer

A group now [leaves feature level 1 as soon as it can](../bugs/repeat-outlives-the-window.md), so tests that needed five newer voters to stay there had to change. No limit, seed or load did.

- `sim.TestANewFeatureWaitsUntilEveryVoterHasIt`, `TestAVoterCorrectsItsLevelInTheRoster` and `TestAWriteIsRepeatedAcrossTheFirstUseOfANewFeature` form their group at level 1 and upgrade four voters, where they formed it at the newest level. Their checks are the same.
  `TestANewFeatureWorksWithAVoterDownAndAfterARollCall` uses a write of level 3, since level 2 is no longer new to its group.
- `test.TestARollingUpgradeAndARollbackUnderLoad` rolls back to level 1 from four upgraded voters, since a rollback from five is now refused. Its case for level 3 still rolls back from five.
- `muster.TestStatusSaysWhenARollbackIsClosed` makes the same checks one level higher.
- `client.TestARepeatThatIsHeldUpUntilItsIDIsForgottenIsRefused` holds its repeat for 40 s, and the ID now outlasts that. So it also requires that the voter refuses the repeat as late.
- `sim.TestRepliesComeBackFromReplySegmentsThatEarlierSnapshotsWrote` sets the window under which replies are kept for as long as they were by default. Its checks are the same.
- The mutant "a leader's stall counts as log time" names a new test, since the three minutes of its old one no longer outlast an ID.

A second reader checked these. The changes to the simulator's levels and reply segments, to `status` and to the client's repeat are as strict, and the mutants of levels and of reply segments are caught. Two things had been eased:

- **Three tests had been left as they were, and no longer outlasted an ID.** The mutant "a moved reply keeps the source's deadline" survived `sim.TestAResentIDGetsItsFirstReplyAfterAMove`. That test, `TestARepeatThatWaitedForAFrozenGroupTakesEffectOnce`
  and `TestAWriteRepeatedAfterALongOutageTakesEffectOnce` now wait longer by as much as replies are kept longer. That mutant is caught again, and so is that of the stall, by its old test.
- **One rollback from five upgraded voters was lost.** It cannot be restored at level 1, which a group now leaves on purpose, so that case now requires `status` to say that the way back has closed.
  `test.TestOrdinaryLoadLeavesTheRollbackFromTheNewestLevelOpen` rolls back from five, from level 4 to 3. With `MUSTER_FEATURE_LEVEL=1`, the real first release passed `TestMixedBuildsServeUnderLoad`, which rolls back from five too.

`test.TestAnAttemptDoesNotSurviveALongCutInItsClientsKernel` passed without its fix in 5 runs of 60. In the four of those that were traced, a roll call had followed the cut and closed every connection. It now accepts only a reset.

A third reader checked these repairs by reading, and found each stricter. The three waits are longer only by the added memory, the rollback from five is a new test, and a reset is one of the errors that used to pass.
