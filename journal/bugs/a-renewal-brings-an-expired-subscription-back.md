# A renewal brings an expired subscription back

**Found by** an independent tester (a model).

**How it showed.** A PATCH of a Nudsf subscription's expiry began a few milliseconds before that expiry. A GET gave 404, the PATCH 204, and the next GET 200, in 10 to 26 tries of 60. Release 7 did not do that.

**Cause.** A subscription [stays stored after its expiry](a-change-just-before-a-subscription-expires-gets-no-notice.md), and each gateway hid it by its own clock. Its version did not change, so the renewal's condition still held. From reading, changes in that gap got no notice either.

**Fix.** Whoever acts on an expiry first marks the subscription as ended, on the condition that it is as it was read. That is a read, a list, a write, the timer's gateway, or the feed before it skips a change. Either the mark or the renewal fails.
The expiry is judged by the time that the store says is left. With a gateway's own clock, one that was fast would have ended subscriptions for good.

**Cost.** One more write for each subscription that expires, and one more tag on it. A full store takes the mark as it takes a handover. Once it refuses those too, a request that meets an unmarked subscription fails, since a 404 could be undone.

**Test.** `udsf.TestARenewalDoesNotBringBackASubscriptionThatWasReadAsGone`. The tester's script passes.
