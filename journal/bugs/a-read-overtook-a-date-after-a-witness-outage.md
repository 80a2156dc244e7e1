# A read overtook a date after an outage of the witnesses

**Found by** a developer (a model), in a rerun of [a tester's storms](../runs/alarms-of-the-last-storms.md).

**How it showed.** A group had no receipts for three seconds, in which the dates of two sessions with `AT ... EXPIRE` passed. For the first 9 ms after it served again, `GET` still returned them. `EXAT` and `PXAT` use the same timers.

**Cause.** A leader [logs a date that is due ahead of the waiting commands](a-key-outlives-its-pxat-after-an-outage.md), but at most one in 10 ms. While it refused requests it kept queueing dates, and refusing those too.
So when it served again, the next date was not yet allowed, and the first reads went ahead of it. By reading, a restore that opens did the same.

**Fix.** A leader that refuses clients queues no date.

**Cost.** None. Such a leader no longer wakes every 10 ms for it.

**Test.** `sim.TestNoReadOvertakesADateThatPassedWhileTheLeaderLackedReceipts` catches the mutant without the fix.

## What is left
A tester (a model) of this fix paused the witnesses for 2.3 s, which is too short for refusals. A `GET` that was sent 1.8 s after a session's date returned it, and a `PERSIST` kept it for good. Release 7 does the same.
An earlier date was waiting for its receipt, a leader logs one date at a time, and reads still begin rounds meanwhile.
No fix was built. To hold rounds while one date is pending and another is due would put a receipt's wait before every command of a group with many timers. To log several dates at once needs a bound, and a measurement.
`sim.TestOpenBugAReadOvertakesADateBehindOneThatAwaitsItsReceipt` shows it.
