# A late repeat of an undated `client.ID` applied twice

**Found by** a reviewer (a model), by reading.

**How it showed.** A program repeated its own ID after the group had forgotten or lost it, and the write was made again.

**Cause.** A voter takes undated IDs from a connection that has a deadline. That covers one call, and not a program's later one.

**Fix.** `client.ID` rejects an undated ID. Nudsf's keys come from callers, have no date, and expire by their standard, so they have an option that says so: `IdempotencyKey`. The voters' count of undated IDs, `upgrade --finish --force` and `CLIENT PLAINACKS` served only old programs, and are gone.

**Cost.** Such programs must change. An operator who comes from `939c3e24` is no longer told who still sends undated IDs, which promise 391 had promised.

**Test.** `TestAnUndatedIDIsRejectedByEveryKindOfWrite`.
