# A `recover` deleted sessions that every restored disk still had

**Found by** an independent tester of suspected bugs (a model).

**How it showed.** All data disks went back to snapshots from before a move. `recover --all` deleted the hash slot in the source, and started it empty in the target. 100 of 100 sessions were gone.

**Cause.** Each group was given the hash slots of its own records, whatever the rest of the plan had.

**Fix.** The plan makes the move again at the same epoch: it founds the source with the hash slot frozen, checks the records, and founds the target without it.
The model shows why the target's last voters must have stopped: if they confirm the parcel in between, the hash slot has no owner.

**What failed.** In the first version the model found a shrink that closed the target while it waited. So a barred group is no target.

**Cost.** The targets start after the other groups. All ten voters need this release.

**What remained.** This left out groups that are recovered one by one, a group that is both a source and a target, and a `fenced` fleet. [A later fix](recoveries-one-by-one-lost-a-moves-sessions.md) covers those.

**Test.** `TestOneRecoveryOfBothGroupsOfAMoveKeepsItsSessions`, and `TestARecoveryOfBothGroupsMakesTheirMoveAgain` in the simulator.
