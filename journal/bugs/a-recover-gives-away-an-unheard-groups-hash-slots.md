# A `recover` gave away the hash slots of a group that was only down

**Found by** an independent tester of suspected bugs (a model), in two ways.

**How it showed.** After a move, every record was lost. The source was recovered on old disks while the target was down. The target then had to delete 100 sessions from its five sound disks.
A recover that was killed after its pledge did the same, even once the source's latest disks were back.

**Cause.** The plan only warned that the target's log had not been read. It took silence for death.

**Fix.** A plan that infers a group's hash slots is not offered while another group that has lost a record neither serves nor shows its log, unless that is named in `--dead`.

**Cost.** Such a group waits for the other, or for the operator's word.

**What remains.** If that word is wrong, the sessions are still set aside. The killed command has [a fix of its own](a-killed-recovers-pledge-outranked-better-disks.md).

**Test.** `TestRecoverAllTakesALostWitnessFirstAndThenGoesOnFromTheSurvivingRecords`.
