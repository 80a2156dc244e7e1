# No voter runs below feature level 4

[The behaviour that these tests checked is gone](../no-older-builds.md).

**Deleted from the simulator, `peer` and `frontend`:** the tests of holders that cannot sign (three), of refusals by an older leader (three), of correcting a level in the roster (two),
of the first release's blindness to levels, of a promiser that rereads its log, and of sweepers without a proof. So were the older build's variants of the tests of lost chunks, of two ballots
with one term, and of marks that give no protection. The other tests in `sim/level_test.go` run between levels 4 and 5, and no longer between 1 and 2.

`TestAHolderSignsItsReplyToASurveyAndToNothingElse` now requires that no plain copy is sent. Three helpers no longer wait for a group to learn that its holders sign.

`TestANewLeaderSavesNoWriteWhileTheMarksAreOverdue` required a change of leader that it did not cause. A leader that happens to hold an entry of log time stays, by design, so the test
already failed on 7 of the first 40 seeds, and without that wait seed 1 became one of them. If the leader has not changed halfway through, the test now makes it resign. Its assertions are the same.

**Deleted from `test` and `cmd/muster`:** the tests of what `recover`, a move, a restore and `upgrade` did beside voters of levels 1 to 3, with the three open bugs among them, and the level 3 cases of the tests of lost IDs and of repaired aliases.
Each of those commands now refuses such a fleet, which `TestAnUpgradeThatSkipsAReleaseStopsAtItsFirstVoterAndChangesNothing` checks. The tests of upgrades that `--feature-level` imitated, and of the status's word on a rollback,
became parts of `TestMixedBuildsServeUnderLoad`, which runs the real 939c3e24.

**Tests of what such a past leaves on disk are kept.** They now make it with the real 939c3e24 at level 3, and upgrade before they check: five of contested aliases, one of hash slots that nobody serves, and the restore of a backup without IDs.
In the model of aliases, a repair first upgrades every group. `TestCommandsKeepTheDefaultPasswordFromVoters` now requires that before the first named user too.

In `session` and `frontend`, five assertions that some op needs level 2, 3 or 4 are gone, since every group now has level 4 before it logs any op.

The mutant "records take every turn" is gone with the test of correcting a level, which alone caught it. Its rule, `progress.yield`, has been deleted too. That correction was proposed only when a greeting arrived, and every change that remains is proposed at each turn, before a record of progress. `TestRecordsOfProgressDoNotHoldUpAHandoff` and a mutant of the same name now hold that order.

**A second reader** found that the deleted tests' subjects are gone, with four exceptions that now have tests again:

- A write's repeat was checked across a rise of the level and then a roll call, for a write on each side of the rise. Only one repeat and no roll call had remained.
- `TestANewFeatureWorksWithAVoterDownAndAfterARollCall` had gone, and is not in the list above.
- An older build was refused after a group had used a new feature. Only a group that was formed at the new level had remained.
- Nothing checked that records of progress let a change of the list of records through. `TestRecordsOfProgressDoNotHoldUpAChangeOfWitnesses` does, with the old limits. It passes without `progress.yield` too.

Two changes are not listed above, and are as strict. `refusalAfterSurvey` makes a promiser overlook a refusal by another field, and the lineage's test recovers at the present level.
