# Writes just after a `recover` made no notice

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** A group was recovered on disks from before the storage's first subscription. Of 100 later PUTs, 68 were never heard of.

**Cause.** The group had lost the feed's consumer, or the settings had gone back to `closed`. Only background rounds mended that, and requests did not wait for them.

**Fix.** A gateway mends the feeds when it starts, and after each loss before it serves another request. It learns only of the loss of its own writes, so each gateway writes in every group once it sees a feed open.

**Cost.** If another group is down at that time, requests wait once, for up to half of `--timeout`. They then go on, and a feed that could not be opened is reported as a loss later.

**The script** now waits for the gateway's port for metrics too, which it once read too early.

**Test.** `TestAWriteIsHeardAfterTheSettingsHaveGoneBack`, `TestAWriteIsHeardAfterItsGroupHasLostTheFeed`, `TestEveryGatewayWritesInEachGroupOnceAFeedOpens`.
