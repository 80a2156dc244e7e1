# Commands waited for holders of marks in a fleet with witnesses

**Found by** a restore by hand, and the resize drill with witnesses.

**How it showed.** A shrink to two groups and `rotate routes` always failed, and `host remove` makes the same check. A `recover` or `restore` waited 10 s, and then warned that the witnesses had not recorded its era, though they had.
In a fleet of one group it did not wait for them at all.

**Cause.** The loop that all these share passed only a leader that had holders, and skipped a fleet of one.

**Fix.** It also passes a leader that has records. The two waits that are only about marks end at once if the fleet has witnesses.

**Tests.** `TestARestoreAfterNewKeysWaitsUntilItsEraIsRecorded` and `TestAFleetShrinksToTwoGroupsAndGrowsAgainOnEmptyDisks`.
