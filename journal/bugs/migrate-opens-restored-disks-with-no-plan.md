# `migrate` opened restored disks with no plan

**Found by** an independent tester of suspected bugs (a model).

**How it showed.** In mid-upgrade two voters were down, and the other three came back on snapshots. `migrate` succeeded, and 100 of 100 saved keys were gone.

**Cause.** Between the last mark and the first record nothing vouches for a group's disks. The command took being run for the operator's word on them.

**Fix.** For such a group, and for every group with `--unchecked`, it says after which entry writes could be lost, and goes on only with `--confirm`. For disks that may be old it advises `recover`, which has the guards of a loss.

**What failed.** The first fix went by the disks' own rosters, and a second tester (a model) restored them all to before the new binary. So it also asks whenever `fleet.toml` waives marks.

**Cost.** One more command.

**Not chosen.** Treating every such migration as lossy. It may run before there are witnesses, or be founded by a voter of the last release, and the guards of a loss need both.

**Test.** `TestUpLeavesAGroupThatHasServedWithoutMarksToAnOperator` and `TestMigrateAsksAboutDisksFromBeforeMarksWereWaived`. The tester's script needs `--witnesses-share-hosts` added.
