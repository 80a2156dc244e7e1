# A discarded transaction was applied after a redirect

**Found by** an independent tester of suspected bugs (a model).

**How it showed.** `redis-cli -c` sent `MULTI`, two writes and `DISCARD` to another group than the keys', and both writes were applied.

**Cause.** A queued command was redirected, and the client sent it on a new connection, which had seen no `MULTI`.

**Fix.** Only `EXEC` is redirected, as it always was at a follower, unless [the client names its library](rueidis-resent-exec-alone.md). If keys are watched it gets a null, or `CROSSSLOT` if they are still here.

**Cost.** A voter keeps a misdirected transaction until its `EXEC`.

**Test.** `frontend.TestOnlyTheEndOfATransactionIsRedirected`.
