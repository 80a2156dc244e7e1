# Fleets of older builds need a migration

A data group without records no longer restarts by itself ([why](../enrolment.md)). These tests begin on the last release's binary, and so on a fleet without witnesses. Their load, faults and checkers are unchanged.

| test | it asserted | it now asserts | why that is as strict |
|---|---|---|---|
| `TestMixedBuildsServeUnderLoad` | a mixed group restarts by itself after a crash of all five; an old build is refused after `--finish` | it restarts on `muster migrate`. The old build, which starts on a copy of its old folder, is refused after the enrolment | the history is checked across the same crashes. An automatic restart would now be a fault, which `TestWhoeverOnlySwapsTheBinaryLosesNothingAndIsToldWhatToRun` checks |
| `TestMixedBuildsHoldEachOthersMarks`, now `TestMixedBuildsSurviveAPowerCutAtEveryStep` | marks are stored across builds, and a power cut after each step up or back loses nothing | the same power cuts lose nothing, with the upgrade's two settings and `migrate` | this build stores no marks, so that half tested deleted machinery |
| `TestAnUpgradeThatSkipsAReleaseStopsAtItsFirstVoterAndChangesNothing` | `upgrade`, `restore`, `recover` and `resize` name the release that is needed | `upgrade` and `migrate` do, and the other three say to run `upgrade` | all are still refused, and change nothing |
| `TestWhatEachReleaseHasStoredOpensWhole` | each stored fleet opens unaided, twice, with the way back open | it opens with `migrate`, and then unaided | the same answers are compared. A migration closes the way back |
| `TestAnUpgradedFleetRefusesUndatedIDsOnlyOnceTheUpgradeIsFinished`, `TestABackupFromBelowLevel4IsServedOnlyOnceNoWriteInItCanBeRepeated`, and the two tests of a loss below level 4 in `contest_test.go` | | the same, with `upgrade` or `migrate` after the change of binary | no assertion changed |

## Second reader
A model that wrote none of this compared it with the diffs since `0224fafd`. **As strict about data.** That a mixed or old fleet restarts unaided is no longer offered. Two changes are not in the table, and ease no assertion:

- The fleet into which `test/stored` restores old backups has `id_window_seconds = 30`. Such a restore now always waits out the window, which is 220 s by default. `TestAPartWithoutRepliesKeepsARestoredFleetClosedWhateverItsDate` has that figure.
- The variant "group by group" runs `migrate --unchecked`. `test/upgrades` has the checked command.
