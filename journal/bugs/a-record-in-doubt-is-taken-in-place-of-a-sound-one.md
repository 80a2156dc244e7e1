# A `recover` took the record in doubt, and left the sound one unfenced

**Found by** an independent tester of fixes (a model), in the first version of [records in doubt](../records-in-doubt.md).

**How it showed.** Three voters were cut off, one witness was restarted from three disks, and the group was recovered. The three then reached the other witness. Both eras confirmed writes, and 99 of 99 of one side's were lost.

**Cause.** Without a whole set, a founder takes one survivor, the latest. That was enough while its partner was gone. The claim that a record in doubt is like any survivor overlooked this, and the model has no recovery of a broken set.

**Fix.** Such a founder takes every open record that it reads. It goes on from the latest, and of equals from the sound one.

**What failed.** The first fix chose any sound survivor first. Seed 27 of `TestRandomMoves` then had a group that could never be recovered. The command chose a record that had long been dropped, at a witness that the group no longer reads.

**Cost.** Only one survivor's tail was used, until [that was mended](a-recover-took-one-tail-of-two.md).

**Test.** `TestARecoveryFencesTheSoundRecordBesideOneInDoubt`, and with the old era still running, `TestARecoverFencesThePartnerOfARecordInDoubt`.
