# A shrink never ended while sessions kept expiring at dates

**Found by** an independent tester of the Go client (a model).

**How it showed.** With 333 sessions a second that had `ExpiresAt`, a shrink was `draining` until it gave up.

**Cause.** [The leader held log time](shrink-never-ends-while-keys-expire.md), and went on logging dates.

**Fix.** It logs no date meanwhile.

**Cost.** In a group's last move, `AT` timers are as late as TTLs.

**Test.** `sim.TestAGroupGivesAwayItsLastHashSlotsThoughSessionsKeepExpiringAtDates`.
