# A change just before a subscription expires gets no notice

**Found by** an independent tester (a model).

**How it showed.** A Nudsf record changed all the time, and a subscription to it expired. Changes that were confirmed in its last 226 ms got no notice, and none was counted as lost.

**Cause.** `noticesOfChanges` reads only the subscriptions that still exist, and events are gathered for 250 ms.

**Fix.** From feature level 8 a subscription stays stored after its expiry, and callers no longer see it. A timer has some gateway wait until the feed has passed the changes that it wants, as a request that narrows a filter does, and only then lets it expire. So its expiry's notice follows the last change's.
A write to its ID does the same first. A record's time of modification keeps later changes from it.

| option | why not |
|---|---|
| keep it for a fixed time more | a feed that is further behind would still lose notices in silence |
| count a loss | by then nothing shows whether there was a change, so each expiry would raise the alert |

**Cost.** One more read for each subscription that is stored with an expiry. The notice of an expiry waits for every group.
A deletion has no time, so one between the expiry and the gateway's turn may be notified too. That is a fraction of a second, unless the feed is behind.

This first version [let a renewal undo an expiry](a-renewal-brings-an-expired-subscription-back.md), [dropped parked notices](parked-notices-end-with-an-expired-subscription.md) and [shortened lists](a-limited-list-omits-live-subscriptions.md).

**Test.** `udsf.TestAChangeJustBeforeASubscriptionExpiresIsNotified`. The tester's script passes.
