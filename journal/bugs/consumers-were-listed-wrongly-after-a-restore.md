# Consumers were listed wrongly after a restore

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a restore each consumer read no event and a `missed` of 1. `muster consumers` listed it with up to three unread, and none missed.

**Cause.** The list went by cursors, so it counted each gap as an event, even other consumers' gaps in the shared feed of expiries.

**Fix.** The list looks at the page that the consumer would read next. Its own gaps count as missed, and no gap as unread.
The check `events` and its metric still count only events that were dropped for want of room. Otherwise `status --wait` would fail after every restore, until each consumer had read.

**Test.** `TestAfterALossEachConsumerIsListedWithWhatItReads`.
