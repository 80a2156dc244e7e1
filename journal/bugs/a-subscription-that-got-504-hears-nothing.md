# A subscription that got 504, and was stored, heard nothing

**Found by** an independent tester of the connectors (a model).

**How it showed.** A first subscription was PUT while a group was out of reach. A GET showed it, but about 50 of the next 200 creates had no notice, and nothing was counted.

**Cause.** The feed of changes was opened only after the write, or else up to ten seconds later.

**Fix.** It is opened before the write too. Whoever finds a subscription beside a closed feed counts a loss. The settings also record an opening that has begun, so that a feed which only some groups have is retired.

**Cost.** A first subscription gets 503 while any group is down.

**Test.** `udsf.TestASubscriptionHearsThoughItsGatewayDiesOnceItIsStored`.
