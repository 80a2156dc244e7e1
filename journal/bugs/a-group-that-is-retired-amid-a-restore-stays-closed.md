# A group that is retired amid a restore stays closed

**Found by** an independent tester (a model).

**How it showed.** A shrink's `--linger` ended while another operator's restore had the groups closed. Both commands succeeded. The next grow founded the retired group on its old disks, still closed for the restore, and never ended. Every `resize` and `move` was then refused, with the advice to restore again, which loses every write since.

**Cause.** `resizeCmd.retire` does not repeat `CheckNoRestore`, and `session.Adopt` keeps `restoration.Closed`.

**Fix.** A retired group that is founded again forgets a restore that had it closed. Only the founder decides that, so it needs no feature level.

**Not chosen.** A check before the shrink closes the records would race with the restore, and cannot see a group that is down. It is not needed either: the restore is planned again if it has opened no group, and [resumes](a-move-while-a-closed-group-is-down-ends-a-restores-resumption.md) otherwise.

**Test.** `sim.TestAGroupThatWasRetiredAmidARestoreServesOnceTheFleetGrowsAgain`. The tester's script passes.
