# Parked notices end with an expired subscription

**Found by** an independent tester (a model).

**How it showed.** A healthy callback took 50 ms for each notice. Of 150 changes before its subscription's expiry, about half never came, and none was counted as lost. Release 7 loses them too.

**Cause.** What is not posted in two seconds is parked. [The subscription's end](a-change-just-before-a-subscription-expires-gets-no-notice.md) waited only for the feed. A parked notice then found no subscription, and was dropped as after a DELETE.

**Fix.** From feature level 8, a gateway stores the callback under a key of its own before it lets a subscription expire. Parked notices find it there, until they are delivered or counted as lost.
A full store refuses that key. The subscription then stays only while some notice is parked. At first it stayed until there was room, and so did the notice of its expiry.

**Not chosen.** The subscription could stay until nothing is parked for it. A failing callback would then hold up the notice of the expiry, and any new subscription with that ID, for ten minutes.

**Cost.** One small session for twenty minutes after each expiry. The notice of an expiry may come before parked ones, and the guide no longer says otherwise.

**Tests.** `udsf.TestAParkedNoticeOutlivesItsSubscriptionsExpiry` and `udsf.TestASubscriptionExpiresInAFullStore`. The tester's script passes.
