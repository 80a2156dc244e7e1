# An idle Nudsf gateway refused small DELETEs with 503

**Found by** a tester (a model) of [the pacing of writes](writes-outran-the-feed-of-notices.md), which caused it. No release had it, and nothing was lost.

**How it showed.** Eight records of 900 KB were written. Seconds later, 64 tiny records were deleted at once, and 32 to 38 of those requests got 503.

**Cause.** The event of a DELETE, a PATCH or a block's write has the whole record, so its size is guessed from the storage's last few writes.
That guess also counted toward the 16 MiB that may wait, so about 20 waiting DELETEs filled it.

**Fix.** The guess counts only toward the window. A waiting write counts by its body, which is the memory that it holds.

**Cost.** None measured. The guess still does not age, so after large writes only a few small DELETEs are under way at once.

**Test.** `TestOnlyTheBodyOfAWaitingWriteCountsTowardItsRefusal`.
