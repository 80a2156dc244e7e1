# A hang-up during a take-over stopped the proxy, and cost a consumer its events

**Found by** an independent tester (a model), on real processes.

**How it showed.** A program sent `OWNER.FENCE` and hung up. Another read and acknowledged handovers through the same proxy, and missed 7,290 of 24,000. An unrelated `GET` took 20 s.

**Cause.** The waits formed a circle. `EVENTS.READ` waited for every departed write that reaches the whole fleet, and a take-over goes at the pace of its consumers. It ended when the consumer counted as stopped.

**Fix.** A consumer's read waits only for departed writes that subscribe or unsubscribe, which a survey now notes separately. Acknowledgements already waited for no write.
The tester's consumer now misses none, and the `GET` takes 0.9 s, which is the take-over's own time.

**Cost.** A survey no longer stops at the first write that goes everywhere.

**What is left.** The circle still closes if the consumer's program waits for another command through that proxy before it acknowledges, such as a write to a session that it has inherited.
It also closes if a subscription whose program has hung up is waiting behind the take-over. Letting those commands pass would break their order with the fence.

**Tests.** `proxy.TestAConsumerDoesNotWaitForATakeOverWhoseProgramHasHungUp` fails without the fix. `proxy.TestAConsumerWaitsForASubscriptionBehindAnotherWriteThatGoesEverywhere` has the wait that remains.
