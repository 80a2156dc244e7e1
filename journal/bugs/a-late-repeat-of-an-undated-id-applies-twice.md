# A late repeat of an undated `client.ID` applied twice

**Found by** a reviewer (a model), by reading.

**How it showed.** A program repeated its own ID after the group had forgotten or lost it, and the write was made again.

**Cause.** A voter takes undated IDs from a connection that has a deadline. That covers one call, and not a program's later one.

**Fix.** `client.ID` rejects an undated ID. Nudsf's keys come from callers, have no date, and expire by their standard, so they have an option that says so: `IdempotencyKey`. `CLIENT PLAINACKS` served only old programs, and is gone.

**Cost.** Such programs must change.

**What failed.** The voters' count of undated IDs was first deleted too. But `upgrade --finish` cannot be undone, and without the count it would cut off a program that still sends them, against promise 391. The count is back, with its tests as they were.

**Test.** `TestAnUndatedIDIsRejectedByEveryKindOfWrite`.
