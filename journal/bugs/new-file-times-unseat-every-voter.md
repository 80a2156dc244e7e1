# A tool that sets files' times unseats every voter

**Found by** trying troubles from public reports on `939c3e24`.

**How it showed.** The times of all data files were rounded to whole seconds, as a backup agent may do. All 15 voters gave up their seats, and writes paused for 2.2 s. With manual roll calls, every group latched.

**Cause.** A new time of modification counted as proof that something had written to the file.

**Options.** Comparing whole seconds mends that agent, but not `touch`. Ignoring times misses a backup that is copied over a file of the same size, while memory still has the good copy.
Reading the whole file at once could hold the voter's loop for seconds.

**Fix.** A new time is a reason to look at the bytes. The size, the preamble and the last frame's header are compared at once, which exposes any other version of the file.
Each check then verifies about 1 MiB of checksums, and syncs the file at the end. In the same run no voter gave up its seat, and the longest pause was 0.1 s.

**Cost.** A scribble in the middle of a large snapshot is found after a second for each MiB before it, and no longer at once. A restart finds it as before.

**What failed.** The first version also reread and synced the open segment when the voter's own append had just changed its time. That held the loop for a sync. In one random run of 1,500,
a slow voter that the majority needed then missed its heartbeats after every election. We first took that for an old weakness of the timers. `storage.TestACheckDuringAnAppendOnlyStats` guards it.

**Tests.** `storage.TestAFileWithANewTimeIsJudgedByItsBytes` and `TestNewFileTimesUnseatNobody`. It is also a fault of the simulator's random runs.
