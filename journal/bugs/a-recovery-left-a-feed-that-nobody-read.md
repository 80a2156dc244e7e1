# A lossy recovery left a Nudsf consumer that nobody read

**Found by** an independent tester (a model), on real processes.

**How it showed.** A recovery took a storage's settings back to `closed`, and lost its only subscription. The other groups kept the feed's consumer, which filled its buffer, and `status` failed.

**Cause.** Only the feed that the settings call retired was unsubscribed. A loss can make the settings forget a feed, or bring an old one back in a group.

**Fix.** A gateway's user cannot list consumers, so it goes by the names that it has. A closed feed that some group has is retired. And before a group's copy of the settings is brought up to date, any other feed that it names is unsubscribed.

**Cost.** A storage with no subscriptions takes one more read of each group every ten seconds.

**Test.** `udsf.TestAForgottenFeedIsUnsubscribed`.
