# A checkpoint stopped writes on a disk that was fast enough

**Found by** a tester, on real processes.

**How it showed.** A group of 700 MB had three voters left, disks of 50 MiB a second, and 20 MB of writes a second. About every 25 s it saved nothing for over three seconds, and writes got `UNKNOWN`.

**Cause.** A log may grow only so much during a checkpoint, or it could fill the disk. It could take all that room at once, and then wrote nothing until the checkpoint had ended.

**Fix.** The room is given out as the snapshot advances: 64 MiB at once, the last 32 MiB once the snapshot is written and the old files are being deleted, and the rest in proportion. A write that is held looks again every 20 ms.
The room is also larger, at up to half the data where it was three tenths, because [a checkpoint now begins](../checkpoint-turns.md) with a shorter log than the worst slot had. The bound on the disk is the same.

In the tester's case, 13 checkpoints in 100 s left no second with under 3,600 of the 5,000 writes, and no error.

**What gained nothing.** [A checkpoint that stops resting](../patches/checkpoint-without-rests.diff) once appends wait for it saved 493,150 writes, and 3,127 in the worst second. Without that they were 497,600 and 3,600. That is one run of each. The device goes on with one step while the writer rests.

**Cost.** A voter whose snapshot stalls at its start is held after 64 MiB of log, where it was held after 128 MiB or more.

**Left.** A voter that is deleting the files from before its restart still has its room at once. Values that do not compress cost up to two bytes of snapshot for each byte of log, so the tester's load takes nearly all of its disks.

**Test.** `sim.TestWritesThatOutrunACheckpointSlowDownAndNeverStop`, which fails if the room is given at once.
