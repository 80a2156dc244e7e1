# Applied log entries stay in every voter's memory

**Found by** the outside review of `6876a3c`.

**How it showed.** In a review, 600 `DEL`s of absent keys, each with one key fewer than the last, left all five voters of an empty group at over 400 MiB. A reader could do the same with `WATCH`.

**Cause.** The store reuses its decoded ops. It shortened their lists of keys without clearing them, and each key beyond the new length kept a whole entry alive.

**Fix.** A decoded op is cleared as soon as it has been performed. The other reused slices in the store, the frontend and the proxy were read for the same mistake; [listings](listings-keep-deleted-values.md) had it.

**Cost.** About 250 bytes are zeroed for each op. That was not timed.

**Test.** `TestAppliedEntriesAreNotKeptAlive`.

**A second reader** read the fix and ran the review's own case again, which no longer shows the bug.
