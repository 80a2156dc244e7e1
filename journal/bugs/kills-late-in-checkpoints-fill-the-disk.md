# Kills late in checkpoints fill the disk

**Found by** a tester (a model), on real processes. **It is open.**

**How it showed.** Five voters with 1,605 MiB of data that did not compress had ext4 disks a little larger than the sizing guide asks. Under load, all were killed whenever a snapshot was 85% written.
Each kill added about 380 MiB of log, in two runs. In one of them all five disks were full after nine kills. Nothing was read back afterwards.

**Cause.** A restart keeps the log, and begins its checkpoint again. `Checkpoints.Overruns` does count that log against the room, but always leaves 128 MiB and three tenths of the data, so that [writes go on](a-checkpoint-stopped-writes.md). Nothing bounds the sum over checkpoints that never end.

**Why it is left.** No fix has been built. Any least room that is given at each start adds up, so a bound must let it fall to nothing. All five voters then hold their writes for a whole checkpoint, just after a restart.
The count of the log's room would also have to be exact, and it is not: a short segment that was kept counts in full, and a reused one at its old size. And the log grows before the checkpoint too, while the older files are deleted.
A rule that goes by the disk's free room would hold writes only where it must.

**Test.** `TestOpenBugEachKillLateInACheckpointAddsToTheLog` shows it in the rule alone, with no disk.
