# A take-over outran a consumer that was reading

**Found by** a reviewer (a model), by reading.

**How it showed.** `OWNER.FENCE` of 60,000 sessions of 1 KiB cost a live consumer about 24,000 events. It was told so.

**Cause.** Each step made more events than a consumer can read in the same time.

**Fix.** From level 6 a step hands over one session while three quarters of the buffer are in use, and a consumer that has a large part of that has made progress, or had read all, within 2 s.

**Not chosen.** A first version went by the time until which a consumer is active. It passed its unit test, and lost 23,622 events on real voters, since only consumers of expiries have that time. Delaying a step in the leader would hold up the connection, which in the Go client also carries the consumer's reads.

**Cost.** Past about 21,000 such sessions a take-over goes at the consumer's pace, but at no less than one session a round. The owner is fenced at once all the same. A consumer that is slower than that still misses events, as it would beside any writer.

**Test.** `TestATakeOverDoesNotOutrunAConsumerThatIsReading`.
