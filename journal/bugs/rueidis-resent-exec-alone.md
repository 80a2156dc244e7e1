# rueidis resent EXEC alone

**Found by** an independent tester of the clients (a model).

**How it showed.** After a move, rueidis's first transaction got `ERR EXEC without MULTI`. No release had this.

**Cause.** Since [the fix for redis-cli](a-discarded-transaction-was-applied-after-a-redirect.md), only `EXEC` was redirected. rueidis resends a whole transaction only if a queued command is.

**Fix.** A client that names its library, and has sent no `WATCH`, has its queued commands redirected again, as in Redis. redis-cli gives no name.

**Cost.** A rueidis whose `CLIENT SETINFO` is turned off gets that error once after a move. Nothing is applied.

**Test.** `frontend.TestALibraryHasItsQueuedCommandRedirectedUnlessItWatches`.
