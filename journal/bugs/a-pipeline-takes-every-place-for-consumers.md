# A pipeline took every place for consumers

**Found by** an independent tester (a model).

**How it showed.** One user subscribed 70 consumers in a pipeline, and got all 64 places. A `MULTI` did the same.

**Cause.** A user's share was judged by what had been applied.

**Fix.** The names in flight count too, from any connection, and so do those earlier in the same transaction. A transaction that would pass the share is refused whole.

**Not chosen.** Fences are judged in the old way. Few can be in flight, since each weighs as much as a page, and 2,048 places are kept.

**Test.** `frontend.TestSubscriptionsInFlightCountTowardAUsersShare`.
