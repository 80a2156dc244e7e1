# Two tests of stock clients blamed a move for an election

**How it showed.** At a load average of about 900, the tests of stock clients during moves and in a resize each failed once, on a `TRYAGAIN` or a `MOVED`.
Pausing each voter at random, for up to 1.8 s, failed three clients of five in the resize. Pauses of up to 2.5 s failed two of five during moves. The errors were `TRYAGAIN`, `CLUSTERDOWN`, `UNKNOWN`, and a `MOVED` that go-redis had stopped following.

**Cause.** The tests were wrong. Those are [the documented replies](../docs/reference/commands.md) of a group that is between leaders, or whose move or mark takes over a second, and the tests allowed for only some of them.

**Fix.** A refusal is accepted only with its cause: an election in the voters' logs at that time, or a wait of a second. The counter must still show that it was not applied.
That alone passed with moves that had been made slow, so such a run is now repeated, and one of five must see no refusal at all.

**Cost.** The product is unchanged. A fault that causes refusals in only some runs can pass, and a machine that is starved throughout five runs fails.

**What is left.** With pauses of seconds the tests can still fail in two ways, and both were seen. `resize` refuses a group whose voters do not all answer. And go-redis sends an `INCR` again by itself after five seconds without a reply, so that it counts twice,
as [the guide to stock libraries](../docs/start/redis-libraries.md) warns.

**Tests.** `TestStockClientsSeeOnlyRedirectsDuringMoves` and `TestStockClientsSeeOnlyRedirectsInAResize`.
