# After a clock that was ahead, a `recover` gave out lost fences again

**How it showed.** A fleet was restored from a machine whose clock was a minute ahead. One group's disks were copied, a session was created, and the group was recovered from the copies.
Another owner then created that session and got the very same fence, so the first owner's write was accepted. An hour's error did the same, also in the clock of the `backup`. With a right clock that write got `FENCED`.

**Found by** an independent tester, on real processes.

**Cause.** A founding raises the counter to the wall clock, so that it outnumbers whatever a lost log gave out. That does nothing to a counter which is ahead already, as it is after a restore's floor or an earlier founding has taken a fast clock.
The recovered group then went on from the same number as the lost log had.

**Fix.** A `recover` that finds its counter ahead of the clock adds between 2^28 and 2^29 to it. That is more than a group gives out in twenty minutes at 200,000 writes a second.
The amount varies with the time, so two recoveries from the same disks begin at different numbers. Only the founder computes it, and no format changes.

**Options.** The restore's floor could have left out the operator's clock. But that clock is the only defence if the voters' are behind, and a founder's fast clock would have had the same effect.
A greater leap would keep the counter ahead for longer, and so prolong what is open below.

**Cost.** Such a counter stays ahead of the clock for up to nine minutes more. A counter that is not ahead is treated as before. The founder must run this build.

**Test.** `sim.TestARecoverReusesNoFenceThoughItsCounterIsAheadOfTheClock` catches the mutant without the leap. On real voters the three cases above now end in `FENCED`.

## Open: what no disk or clock shows

If the disks are empty, or are from before the counter was raised, nothing says that it was ever ahead. New fences are then lower than lost ones until the clock has caught up. So may they be after a second `recover` from the same disks, or if the lost log took more writes than the leap.
A write must quote its session's exact fence, so an old owner is let in only if that session happens to get its old number. A program that compares fences by size is misled.
Test: `sim.TestOpenBugFencesFallIfARecoverGoesBackToBeforeAFastClock`.

A `restore` also judges a backup's age by the operator's clock, with two minutes to spare. With a clock that was ten minutes ahead, it [did not wait](bug-a-backup-from-below-level-4-has-no-ids.md) for a fresh backup without IDs, and an increment was applied twice. By the same rule it leaves out a backup's replies.
Only a wait in every restore, or loading every reply, would need no clock. Neither was tried. Test: `backup.TestOpenBugARestoreByAFastClockTakesAFreshBackupForOld`.
