# A limited list omits live subscriptions

**Found by** an independent tester (a model).

**How it showed.** `GET subs-to-notify?limit-range=5` gave none to three of five live subscriptions, for 30 ms after others had expired.

**Cause.** The search was limited first, and those that had ended or gone were dropped afterwards.

**Fix.** The search is repeated with twice the limit, until the list is full or there are no more.

**Test.** `udsf.TestEndedSubscriptionsTakeNoPlaceInALimitedList`. The tester's script passes.
