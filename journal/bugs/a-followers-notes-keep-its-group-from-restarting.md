# A follower's notes kept its group from restarting

**Found by** seed 98 of `TestRandomInTwoSites`, once followers had begun to [apply in batches](../what-every-copy-pays.md). The bug is older.

**How it showed.** A group in two sites had lost its majority, and waited for good: "its witnesses are still giving receipts to an earlier leader". There was no leader.

**Cause.** A follower wanted a receipt for entries that no far voter had stored, as a readiness check or its first note of a term may. Its base could not rise without a leader, so no receipt was enough, and it repeated its note for ever.

**Fix.** A follower repeats a note only until that note has its receipt.

**Cost.** None.

**Test.** `TestAFollowerStopsNotingABaseThatCannotRise`.
