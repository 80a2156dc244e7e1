# Deleting expired timers deleted some before they fired

**Found by** an independent tester of the connectors (a model).

**How it showed.** With 12,000 timers due together, a DELETE with `expired-filter` removed 65 to 87 of 120 that had yet to fire.

**Cause.** Expired meant overdue by the gateway's clock, and the store fires only so many timers in each entry.

**Fix.** A search or a delete of expired timers leaves out any whose alarm is still set.

**Cost.** One more read for each timer that is found.

**Test.** `udsf.TestATimerHasNotExpiredUntilItHasFired`.
