# A refused copy was seated once its old files were unreadable

**Found by** an independent tester (a model), with seed 610002348 of `TestRandom`, at `85a9e87a`.

**How it showed.** A copy was refused, its original died, and the copy's old subdirectory gave EIO. It was rebuilt and seated with no operator, so the voter's own disk was superseded.

**Cause.** Only the old manifests said that a voter had sat there. Without them the copy counted as damaged, which may succeed.

**Fix.** Every final refusal of superseded storage is stored as `barred` in the process's own manifest, and damaged storage with that mark stays superseded.

That left a disk on which every manifest is damaged, which was seated in a new scenario. So the refusal also leaves an empty file, `barred`, whose name survives damage to contents. If the file system has lost the names too, nothing of the copy is left, and it is rebuilt as an empty disk is.

**Cost.** Setting `superseded_storage = "rebuild"` no longer lifts an earlier refusal. `muster replace` does.

**Test.** `TestARefusedCopyWhoseOldFilesCannotBeReadStaysRefused` and `TestARefusedCopyStaysRefusedIfEveryManifestIsDamaged`.
