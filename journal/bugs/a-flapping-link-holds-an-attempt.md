# A link that went down again and again held an attempt until its ID was forgotten

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader tried it against [the fix for one long cut](old-attempt-reaches-a-returning-leader.md), with a window of 30 s. One connection was cut four times, for at most 8 s each,
just when its client's kernel sent an attempt again. The write had been repeated at once on another connection. The attempt arrived after 106 s, and one `INCR` left a counter at 2.

**Cause.** The voter's keep-alive probes got through between the cuts, so it kept the connection, while the client's kernel doubled its wait. A frozen relay that has already connected looks the same.

**Fix.** A write with an ID is taken to be as old as the silence before it. On a connection without `CLIENT DEADLINE`, it must begin within an attempt's lifetime of the previous command. [A later fix](a-stock-clients-relay-holds-an-attempt.md) made that stricter. The same four cuts then gave `TRYAGAIN`, and the counter stayed at 1.

**Cost.** A client that was merely idle for 100 s (25 with the shortest window) gets that error too, with no fault anywhere, and loses the connection. The Go client, the proxy, reads and writes with no ID are not affected.
With default settings, redis-py and ioredis repeated the write unseen, within 230 ms, as did the documents' helpers. node-redis returned the error, and so did go-redis with 30 idle connections, since each try took another of them.
An error that says "not applied" was judged better than a write that undoes a newer one.

Closing idle connections ahead of time was considered. It would also end watches and waiting consumers, and disturb programs that use no IDs.

**Tests.** `frontend.TestAWriteWithAnIDIsAsOldAsTheSilenceBeforeIt` and `test.TestAnAttemptThatFollowsALongSilenceIsRefusedAndItsRepeatIsServed`.

**A second reader** read the code for Muster's own programs that this could refuse, and found none. The Go client, and so the proxy, sets a deadline before a connection's first call, and the sweeper's writes have no IDs.

**Closed by [dated IDs](../dated-ids.md),** which replaced the guessing of age described above, and its tests. `frontend.TestAnAttemptThatWasHeldUntilItsIDIsForgottenIsTooLate` fails without them.
