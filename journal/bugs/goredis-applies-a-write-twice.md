# `goredis.New` applied a write twice

**Found by** an independent tester of suspected bugs (a model).

**How it showed.** While leaders were paused for 3 s, 14,195 calls of `Incr` with no error left a counter at 14,237.

**Cause.** go-redis sends a command again after a timeout or a lost connection. It also resends a whole pipeline whose first command gets `TRYAGAIN`.

**Fix.** Hooks let it send a write again only after a failed dial, `MOVED`, `TRYAGAIN` or `CLUSTERDOWN`. A write with no reply fails with `ErrUnknown`.

**What failed.** The first fix still resent a pipeline's reads, so `GET k` could see the `INCR k` behind it, as a tester of the fix (a model) showed.
A read before a write that may have been applied is no longer resent (`TestAPipelinedReadOfGoRedisNeverSeesALaterWrite`).

**Not chosen.** `ONCE` and a dated ID before each write. Every write would then need a correct clock and take memory for its ID. `Client.Raw` already writes exactly once.

**Cost.** Programs now see errors in a failover, for the writes that were in flight.

**Test.** `TestTheGoRedisClientOfAFleetAppliesNoWriteTwice`.

`client.TestAPipelineOfGoRedisThatWasTurnedAwayAppliesNoWriteTwice` covers what a tester of that fix (a model) found: go-redis leaves an earlier attempt's refusal on a command that then gets no reply. The hook now clears it.
