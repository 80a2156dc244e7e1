# A take-over waited for ever for the handler that called it

**Found by** an independent tester (a model) of the change that paces take-overs.

**How it showed.** A `Concurrent` consumer called `FenceOwner` from its handler. The take-over stopped at about 14,000 of 16,000 sessions, for as long as any other group had events.

**Cause.** A consumer stops giving signs of life once one call of its handler has taken 15 s. All of a reader's groups shared that clock, so the others kept renewing it.

**Fix.** Each group of a concurrent reader has its own.

**Cost.** None.

**Test.** `TestAnotherGroupsEventsShowNoProgressOfAConcurrentHandler`.
