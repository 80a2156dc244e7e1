# After an outage, keys are read past their PXAT

**Found by** an independent tester (a model).

**How it showed.** The date of 100,000 keys passed while their group was down. Once it served, `GET` returned them for two more seconds. With 10,000 keys that lasted 0.2 s, and one key did not show it.

**Cause.** A read hides a key only if its TTL has passed. [The date's timer](a-key-outlives-its-pxat-after-an-outage.md) fires in its turn, at about 50,000 a second.

**Fix.** From feature level 8 the store keeps a logged date for as long as timers are overdue by it. Meanwhile a session that one of them is to expire is hidden from reads, and a write expires it first.
That date is in a snapshot, since writes depend on it. It never falls while it is kept, or a key would come back. The leader logs dates until the backlog has gone, so that one from a clock that was fast cannot outlast it.

**Not chosen.** To hold all requests until the backlog has gone would lengthen an outage by 20 s for each million keys.

**Cost.** One comparison for each look-up. [Moves, backups and `DBSIZE`](a-move-brings-back-a-key-past-its-date.md) were missed at first.

**Test.** `session.TestASessionIsGoneFromItsDateThoughItsTimerHasYetToFire`. The tester's script passes.
