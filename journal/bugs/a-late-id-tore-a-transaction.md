# A late ID tore a transaction

**Found by** an independent tester of clients' records under faults (a model).

**How it showed.** Five seconds after a restore, `MULTI` with two increments got `[TOOLATE, 1]`, and the counters differed for good.

**Cause.** The store judged each write's ID alone, and the horizon ended between the two.

**Fix.** A transaction's `Guard` lists its IDs, and if one is too late, all its writes are only recalled. A check in the front end alone misses a horizon that rises while the entry is in the log, so that serves only below feature level 6.

**Cost.** A transaction with several writes logs each ID and its key twice.

**Test.** `frontend.TestOneLateIDStopsAllOfATransactionsWrites`.
