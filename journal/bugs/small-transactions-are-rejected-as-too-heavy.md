# Small transactions were rejected as too heavy while aliases passed

**Found by** an independent tester (a model).

**How it showed.** A `Hold` and three `HIncrBy` on a new hash got `ErrRejected`, "the transaction would read or write too many bytes". That hit about 1% of them, beside 400 goroutines that passed aliases between other sessions.

**Cause.** The limit was judged by how large a record might become through the writes in flight. That is kept in a sketch, where unrelated names share counters, and an alias that is being passed counts as 1.1 MiB.

**Fix.** Only the store's present sizes and the transaction's own writes can have it refused. If it is too heavy only by the sketch, it waits, unread, and is weighed again when a write in flight has been answered.
Aliases have a sketch of their own, so passing them no longer weighs on any key.

| option | why not |
|---|---|
| run it at once, by the store's sizes | one large write just before it would let a transaction hold the group for over a second |
| answer `TRYAGAIN` | on an ordered connection that refuses all later commands too |

**Cost.** 16 KiB for the second sketch. A transaction whose key shares both counters with large writes holds up its connection for a round.

**Tests.** `frontend.TestWritesInFlightCanDelayATransactionButNotHaveItRefused`, `frontend.TestATransactionIsWeighedByWhatTheWritesBeforeItLeave`.
