# A hang-up during a take-over stopped the proxy, and cost a consumer its events

**Found by** an independent tester (a model), on real processes.

**How it showed.** A program sent `OWNER.FENCE` and hung up. Another read and acknowledged handovers through the same proxy, and missed 7,290 of 24,000. An unrelated `GET` took 20 s.

**Cause.** The waits formed a circle. `EVENTS.READ` waited for every departed write that reaches the whole fleet, and a take-over goes at the pace of its consumers. It ended when the consumer counted as stopped.

**Fix.** A consumer's read waits only for departed writes that subscribe or unsubscribe, which a survey now notes separately. Acknowledgements already waited for no write.
The tester's consumer now misses none, and the `GET` takes 0.9 s, which is the take-over's own time.

**Cost.** A survey no longer stops at the first write that goes everywhere.

**A consumer that wrote before it acknowledged** still closed the circle: it missed 7,355 of 24,000 handovers, and a `GET` took 20 s.
Once the owner is shut out of every group it can gain no session, so the rest of the take-over cannot touch a key that it does not own. A command now reads its keys' owners, and passes if none is that one. It also passes a repeat of the same fence, if the proxy has one database.
The consumer then misses none, and the `GET` takes under 0.1 s. That costs one more read for each key, and only while such a fence is in the way.
To let every command pass was not chosen: a program that hung up and came back would have found its sessions with their old owner.

**What is left.** The circle closes if another write that goes everywhere has been hung up on too, or if the consumer reserves or looks up an alias. The proxy cannot tell which keys those reach.

**Tests.** `proxy.TestACommandPassesAHungUpTakeOverThatCannotTouchItsKeys` and those after it. `proxy.TestAConsumerDoesNotWaitForATakeOverWhoseProgramHasHungUp` fails without the fix. `proxy.TestAConsumerWaitsForASubscriptionBehindAnotherWriteThatGoesEverywhere` has the wait that remains.
