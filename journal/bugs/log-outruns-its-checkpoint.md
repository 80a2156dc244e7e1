# A log that outruns its checkpoint fills the disk for good

**Found by** the simulator's random runs.

**How it showed.** Random runs on disks of eight times the data, with slow checkpoints, left a voter saying "no space left on device" for ever. It was not seen with real processes.

**Cause.** The log grew without limit while a checkpoint was written. Once it had filled the disk there was no room for the snapshot that would shorten it.

**Fix.** Appends wait for the checkpoint once the log has grown during it by 128 MiB, or by the size of the data if that is more. The next checkpoint is due by the growth since this one was taken, not since it began to be written.

**Cost.** A voter whose disk cannot keep up then lags until its checkpoint ends.

**Tests.** `sim.TestRandomOnDisksOfTheDocumentedSize`.

**A second reader** found that a voter with nothing to write still counted as held, even after its checkpoint had ended. If the group then lost its majority, that voter was taken to hang, answered no survey, and kept the group down.
Only a real write is now held (`sim.TestAnIdleVoterWhoseLogOutranItsCheckpointIsNotTakenToHang`).
