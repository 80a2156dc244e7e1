# Parked notices were sent out of order

**Found by** an independent tester of the connectors (a model).

**How it showed.** Beside a dead subscriber, one that failed 3% of its notices got 4 of about 15,000 after their successors.

**Cause.** A retry took a listing of two pages for a snapshot. Between the pages, one notice was parked behind the cursor and the next ahead of it.

**Fix.** A lane is listed twice, and each chain is sent only up to its last notice in the first listing.

**Cost.** One more listing for each retry of a lane.

**Test.** `outbox.TestNoNoticeIsRetriedAheadOfOneThatAListingMissed`.
