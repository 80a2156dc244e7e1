# A deleted subscription went on getting notices

**Found by** an independent tester of the connectors (a model).

**How it showed.** 37 POSTs began up to 1.4 s after the DELETE's 204.

**Cause.** A page was posted for two seconds on one reading of the subscription.

**Fix.** A reading is trusted for 100 ms, and the DELETE holds its reply for as long. A POST that has been decided on by then may still arrive, which nothing can prevent.

**Cost.** That wait, and a read of each subscription for each page, or each 100 ms of one.

**Test.** `udsf.TestAChainStopsWhenItsSubscriptionEnds`.
