# An idle Nudsf gateway refused small DELETEs with 503

**Found by** a tester (a model) of [the pacing of writes](writes-outran-the-feed-of-notices.md), which caused it. No release had it, and nothing was lost.

**How it showed.** Eight records of 900 KB were written. Seconds later, 64 tiny records were deleted at once, and 32 to 38 of those requests got 503.

**Cause.** The event of a DELETE, a PATCH or a block's write has the whole record, so its size is guessed from the storage's last few writes.
That guess also counted toward the 16 MiB that may wait, so about 20 waiting DELETEs filled it.

**Fix.** The guess counts only toward the window. A waiting write counts by its body, which is the memory that it holds.

**Cost.** None measured.

**Test.** `TestOnlyTheBodyOfAWaitingWriteCountsTowardItsRefusal`.

## Hundreds at once were still refused

**Found by** another tester (a model), at `8efbca6e`. After the same eight records, 400 tiny DELETEs at once got 120 to 133 refusals, burst after burst.

**Cause.** About five guesses filled the window, and only 256 writes may wait. No deletion corrects the guess.

**Fix.** The DELETE of a whole record gets no guess. It still waits for a feed that other writes have left behind.

**Cost.** Next to none, since a deletion left the window as soon as it was done, whether or not the feed had its event.
Records of 500 KB were deleted at once, in one run each. Of 80, a prompt callback heard of 68 before the fix and 67 after. Of 150, it heard of 69 and 67. That loss is [a known issue](writes-outran-the-feed-of-notices.md).

**Test.** `TestOnlyAChangeToPartOfARecordCountsAsMuchAsTheLastWrites`.

## What is left

By reading, the first burst of patches after large writes meets the same limit. The guess was not made to age: a burst of patches of large records after a pause would then pass unpaced, and lose notices.
A 503 is the lesser harm. `TestOpenBugSmallPatchesCountAsLargeLongAfterLargeWrites` shows the cause.
