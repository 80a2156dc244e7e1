# A paused Nudsf gateway told a new subscription of an earlier change (open in part)

**Found by** an independent tester (a model), on real processes.

**How it showed.** A gateway was paused with a page of changes. Another handled that page, and a subscription to all records was then made. The first woke, and told it of a content that had been replaced before.

**Cause.** Such a subscription waits until the earlier changes are acknowledged. That says nothing of a gateway which still holds them, and reads the subscriptions later.

**Fix.** After it has read the subscriptions, a gateway checks that its page still begins the group's pending events. If not, it reads again.
To compare a number in the settings instead would make every page begin again whenever any subscription was made.

**Cost.** One more read for each page that has notices.

**What remains.** A page passes while its group reports missed events, since an overflowing feed would otherwise never send any. And, by reading, the check looks only at the first event, so it misses later ones whose hash slots moved during the pause and were acknowledged elsewhere, while the rest of the page was not.

**Test.** `udsf.TestAGatewayThatWakesWithAnOldPageTellsNoLaterSubscription`. `udsf.TestOpenBugAGatewayThatWakesAfterAnOverflowSendsItsOldPage` shows what remains.

**What failed.** The first check named the group by the event's key. A plain key is a stale anchor once any hash slot has moved, so all notices stopped for good. `udsf.TestThePromisesHoldThroughFaults` showed it.
