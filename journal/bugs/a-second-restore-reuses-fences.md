# After a clock that was ahead, a `restore` gave out lost fences again

**How it showed.** A fleet's counter was an hour ahead, since it had been restored by such a clock. A backup of it was restored to empty disks, a session was created, and the same was done again.
Both restores gave out the very same fences, so the writes of owners from the first were accepted after the second. A restore over earlier copies of the disks did that too. With a right clock they got `FENCED`.

**Found by** an independent tester, on real processes.

**Cause.** The floor was one more than the greatest of the clock, the backup's counters and the groups'. If a counter is ahead, the clock adds nothing, and the numbers go on where a lost log's did. [The fix for `recover`](a-fast-clock-lets-a-recover-reuse-fences.md) had left out `restore`.

**Fix.** A restore's founder makes the same leap as a recover's, if the counter on its disk is ahead of its clock. The command leaps from the backup's counter, if that is ahead of its own clock and of every group's counter.

**Options.** The command alone could have leapt whenever the floor was ahead of its clock. But a voter whose clock is a second ahead would then put every restored fleet's counter minutes ahead, and so bring on what is still open.

**Cost.** Such a counter stays ahead of the clock for up to nine minutes more. Other restores are as before, and no format changes. For earlier disks, the founder must run this build.
[What no disk, backup or clock shows](a-fast-clock-lets-a-recover-reuse-fences.md#what-no-disk-or-clock-shows) stays open.

**A second tester** restored twice over empty disks, over earlier copies, and with one group emptied, and also killed the command and every voter part-way and ran it again. No fence came twice, and old fences and alias tokens were refused.
Voters of `6876a3c` on empty disks gave no fence twice either. On earlier copies they gave out the lost fences again, so upgrade them before such a restore.

**Tests.** `backups.TestTwoRestoresOfABackupThatIsAheadOfTheClockShareNoFence` and `sim.TestARestoreOverEarlierDisksReusesNoFenceThoughTheirCounterIsAheadOfTheClock` each fail without their half. On real voters both cases now end in `FENCED`.

A third tester saw both tests fail without the fix.
