# A refused WATCH made a key seem absent

**Found by** an independent tester of the clients (a model).

**How it showed.** After one go-redis `Watch` of a key that had moved, another goroutine's `MULTI GET EXEC` gave `redis.Nil` for a key that existed.

**Cause.** After a refused `WATCH` the next `EXEC` gets a null. go-redis sends no `UNWATCH` then, pools the connection, and sets that null on each command.

**Fix.** A named client that writes `watch` in lower case gets `EXECABORT` in place of that null.

**Not chosen.** Sending `UNWATCH` from package `goredis`, or forgetting the refusal. A program that ignored the error of a second `WATCH` would then run unguarded.

**What failed.** The first fix gave that error also to a later caller that had watched, whose loop retries only on a null, as a tester of the fix (a model) showed. That caller gets the null again.

**Cost.** One transaction on that connection still fails, with a true error.

**Test.** `frontend.TestGoRedisGetsNoNullForATransactionAfterARefusedWatch`.
