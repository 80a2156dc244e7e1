# Kills late in checkpoints fill the disk

**Found by** a tester (a model), on real processes.

**How it showed.** Five voters with 1,605 MiB of data that did not compress had ext4 disks a little larger than the sizing guide asks. Under load, all were killed whenever a snapshot was 85% written.
Each kill added about 380 MiB of log, in two runs. In one of them all five disks were full after nine kills. Nothing was read back afterwards.

**Cause.** A restart keeps the log, and begins its checkpoint again. `Checkpoints.Overruns` does count that log against the room, but always leaves 128 MiB and three tenths of the data, so that [writes go on](a-checkpoint-stopped-writes.md). Nothing bounds the sum over checkpoints that never end.

**Fix.** A start keeps its files only while they take at most 1.7 times the data and 512 MiB (`Checkpoints.MayKeep`). One more run adds the least room and a snapshot, which makes three times the data and 640 MiB.
A voter with more writes a snapshot first, as a small one always does, and logs nothing meanwhile. So a kill in that snapshot adds nothing.

**What lost.** The first attempt gave a kept log a shrinking share of what was left below a ceiling. It passed the test of the rule. But all five voters would have held their writes for a whole checkpoint, which their leader takes for hung disks, and it did not bound what a voter logs as it catches up, before its checkpoint begins.

**Cost.** After one or two such kills, a restart takes as long as a snapshot more.

**Tests.** `sim.TestKillsLateInCheckpointsFillNoDisk`: in twelve kills the disks reached 3.5 times the data, and 4.7 without the fix. Its constants are larger beside its data than real ones. `TestKillsLateInCheckpointsLeaveRoomForASecondSnapshot` has the real numbers. The tester's run on real processes has not been repeated.
