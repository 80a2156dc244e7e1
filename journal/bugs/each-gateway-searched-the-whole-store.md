# Each gateway searched the whole store every ten seconds

**Found by** an independent tester (a model), who saw more missed notices on one full core than with release 7.

**Cause.** A gateway looked for the copies of its settings by their prefix, for which there is no index.

**Fix.** It reads one copy in each group by its key, and searches only when it starts, when its feed changes, or when one of those is wrong.

**Cost.** One more read for each group before a search.

**What is left.** The look for subscriptions uses the index of ranges, which a user with prefixes does not get. Such a gateway still walks the store until it meets a subscription.

**Test.** `udsf.TestAGatewaySearchesForTheCopiesOfItsSettingsOnlyWhenOneIsWrong`.
