# Only the feeds' reads are held

`udsf.TestNarrowingASubscriptionKeepsTheNoticesOnTheirWay` held every read of events while it made a subscription. A request that opens a feed now reads it once, to skip an old gap, so the test held up its own request, and always failed.

It now holds only the reads that no request makes. No notice can be sent until they are released, as before, and its checks are the same.

A second reader (a model) found it as strict, by reading.
