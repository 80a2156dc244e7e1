# A group that is retired amid a restore stays closed

**Open.**

**Found by** an independent tester (a model).

**How it showed.** A shrink's `--linger` ended while another operator's restore had the groups closed. Both commands succeeded. The next grow founded the retired group on its old disks, still closed for the restore, and never ended. Every `resize` and `move` was then refused, with the advice to restore again, which loses every write since.

**Cause,** from reading. `resizeCmd.retire` does not repeat `CheckNoRestore`, and `session.Adopt` keeps `restoration.Closed`.

**Fix to try.** Clear the restoration when a retired group is founded again, and let no shrink close records while a group is closed.

**Test.** `TestOpenBugOfEachScript` runs [its script](../../test/openbugs/testdata/restores/a-group-that-is-retired-amid-a-restore-stays-closed.py).
