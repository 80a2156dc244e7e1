# A read overtook a date after an outage of the witnesses

**Found by** a developer (a model), in a rerun of [a tester's storms](../runs/alarms-of-the-last-storms.md).

**How it showed.** A group had no receipts for three seconds, in which the dates of two sessions with `AT ... EXPIRE` passed. For the first 9 ms after it served again, `GET` still returned them. `EXAT` and `PXAT` use the same timers.

**Cause.** A leader [logs a date that is due ahead of the waiting commands](a-key-outlives-its-pxat-after-an-outage.md), but at most one in 10 ms. While it refused requests it kept queueing dates, and refusing those too.
So when it served again, the next date was not yet allowed, and the first reads went ahead of it. By reading, a restore that opens did the same.

**Fix.** A leader that refuses clients queues no date.

**Cost.** None. Such a leader no longer wakes every 10 ms for it.

**Test.** `sim.TestNoReadOvertakesADateThatPassedWhileTheLeaderLackedReceipts` catches the mutant without the fix.
