# A job waited for a take-over that it had passed

**Found by** an independent tester (a model), on real processes.

**How it showed.** Behind [a hung-up `OWNER.FENCE`](a-hang-up-in-a-take-over-stopped-the-proxy.md), a program hung up on a `SET`, and a consumer read that key. The read took 20 s, and the consumer missed about 7,700 of 24,000 events.

**Cause.** The read's job had to wait for the `SET`, and `awaitTurnIn` forgot that it might pass the fence. And if the `SET` had no job yet, `passBequest` saw it first, and took it that no fence was in the way.

**Fix.** A request keeps what it may pass, and `passBequest` looks for a fence among all the departures. The consumer now misses none.

**What is left.** A consumer that reads a session which the old owner still has must wait for that handover, which waits for the consumer. To let it pass would show the old owner to a program that had hung up and come back.

**Test.** `proxy.TestACommandBehindAHungUpWritePassesAHungUpTakeOverToo` fails without the fix.
