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

**A second tester** recovered one such group three times on real voters, with aliases, moves and new leaders in between, and got no fence twice. But [a `restore` had the same fault](a-second-restore-reuses-fences.md).

## What no disk or clock shows

The ceilings in the witnesses' records have closed this. It is [a limit](../../docs/limits.md#a-fast-clock-that-no-record-remembers) if they are lost too.

If the disks are empty, or are from before the counter was raised, nothing says that it was ever ahead. New fences are then lower than lost ones until the clock has caught up. So may they be after a second `recover` from the same disks or a second `restore` of one backup, or if the lost log took more writes than the leap.
A write must quote its session's exact fence, so an old owner is let in only if that session happens to get its old number. A program that compares fences by size is misled.
Test: `sim.TestOpenBugFencesFallIfARecoverGoesBackToBeforeAFastClock`.

**What narrows it.** A `restore` now [refuses a clock that is over a minute ahead of most voters'](a-wrong-clock-makes-a-fresh-backup-look-old.md). So the operator's clock alone can no longer put the counter further ahead than that. A founder's still can.

**An attempt that was not kept.** An order's term is at least its operator's clock in milliseconds, other groups' marks keep the era, and a `recover` outranks those marks. So the founder of a `recover` was made to raise the counter to a thousand times its term, before the leap.
On real voters, after a restore by a clock that was an hour ahead and a `recover` from earlier disks, the new fence was then above the lost one. Without that line it was an hour below. The trial with empty disks did not get as far as a confirmed plan.
But that is the case which the refusal prevents. A founder's fast clock raises the counter and no term, so it would still go unseen. And the line would let the clock of a `recover`'s operator into the counter, where it has no part now.

**Why no fix is whole.** Take two fleets that have lost every disk and mark, one of which once had a founder whose clock was ahead. Their `recover`s see the same, so they begin at the same number, and some error of that clock exceeds it.
A fleet with surviving groups could do better, if each mark carried its group's counter. That changes the marks' format and the protocol, and was not built.

A wrong clock can also [make a fresh backup look old](a-wrong-clock-makes-a-fresh-backup-look-old.md).
