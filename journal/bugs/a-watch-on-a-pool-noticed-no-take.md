# A WATCH on a pool noticed no take

**Found by** a second reader of the page on pools, which said so. No release had it.

**How it showed.** A program watches a pool, sees from `POOL.INFO` that all is free, and deletes it in a transaction. That ran, though another program had taken a value in between.

**Cause.** A watch compares versions. A take or a release changes a reservation, and leaves the pool's version alone.

**Fix.** `WATCH` of a pool gets `WRONGTYPE`, and the next `EXEC` fails as after any refused `WATCH`. A pool that is created under a watch breaks that, as any key does.

A new version for each change was the other option. But values are also taken by `ALIAS.RESERVE`, by `ALIAS ... RESERVE` and by repairs, and freed when a quarantine ends, so each of those would have to write the pool.

**Test.** `TestAPoolCannotBeWatched`, and the store's model.
