# A changed Nudsf subscription dropped notices, uncounted

**Found by** an independent tester (a model), on real processes.

**How it showed.** With 40 writes a second, a confirmed write was never notified if its subscription was narrowed just afterwards, in 17 to 20 tries of 20. As often, a new subscription heard of a write from before it.

**Cause.** A gateway reads the subscriptions when it handles a page of events, which may be a quarter of a second after the writes, or much more.

**Fix.** A request that changes what a subscription covers first looks at each group's pending events. It waits until those are acknowledged which the old and the new filter would treat differently, and only then writes.
A renewal, or a subscription that only names more records, waits for nothing.

| option | why not |
|---|---|
| Keep the former filter beside the new, with each group's position | It needs every group too, and a stored chain of filters that older gateways would ignore. A deletion's event has no version to compare |
| Count the drop | The notice would still be lost |
| Wait for all pending events | Most changes would then wait for events that neither filter wants |

**Cost.** Such a request reads every group, and may wait for a page. While a group is down, or the gateways are far behind, it gets 503.

**Tests.** `udsf.TestAChangeThatWasConfirmedUnderAFilterIsHeardAfterThatIsNarrowed` and `udsf.TestANewSubscriptionHearsOfNoEarlierChange`.
