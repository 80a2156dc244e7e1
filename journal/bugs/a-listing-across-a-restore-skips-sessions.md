# A listing that spanned a `restore` skipped sessions

**Found by** an independent tester, on real processes.

**How it showed.** A listing began, the fleet was restored from a backup of the same sessions, and the listing went on. `SESSION.LIST` and the proxy's `SCAN` ended after 20 of 200 sessions, and the Go client's `List` after 3,700 of 4,000, all with no error.

**Cause.** A cursor was the number of a row. A restore packs the sessions into new rows, and changes no anchor.

**Fix.** A restored group's cursors carry a tag of 12 bits, which is derived from the restore's floor. A cursor with another tag gets `ERR`. The Go client's listings and take-overs then fail, as do the proxy's `KEYS` and `DBSIZE`, and its `SCAN` starts again.
`STALE` would have been wrong, since clients then wait for a new anchor. Starting again in silence would have counted sessions twice.

**Cost.** An older voter would take a tagged cursor for the end of the listing, so tags need feature level 4. A restore now uses that level in each group whose five voters have it, which closes the rollback.
An older proxy fails to list such a group. A group that an older build restored refuses the listings that are in progress when it first uses level 4. A made-up cursor between 2^26 and 2^38 now gets `ERR`, where it got an empty last page. A tester sent cursors on each side of those bounds to a real voter, and got those answers.

**Two successive restores still got the same tag once in 4,095 times,** since it was a hash. It cannot be longer, as it has to fit inside the 63 bits of the proxy's cursor.
Restores are now numbered, and the witnesses' ceilings keep the number. A plain count in the log would have been worse than the hash: after a rollback past one restore, the next would get its tag for certain.
So without a witness's word the founder takes a random step from the log's number. Tags from the clock were also weighed, but the restore before may be any time ago, so the chance would have stayed.
[A limit](../../docs/limits.md#a-listing-across-a-restore-that-nothing-remembers) remains. No group serves below level 4 any more, so the case without tags is gone.

**Tests.** `test.TestAListingThatSpansARestoreFailsRatherThanSkipSessions`, `session.TestACursorFromBeforeARestoreIsRefused`, `proxy.TestAScanKeepsACursorsTagAndStartsAgainAfterARestore`,
`session.TestNoRestoreHasTheTagOfTheOneBefore`, `session.TestWithWitnessesNoTagComesAgainThoughEveryDiskIsLost` and `sim.TestARestoreOnEmptyDisksIsNumberedFromTheWitnesses`.

**A tester** upgraded a fleet from `6876a3c`, began a listing, and restored the fleet. The old cursor was refused, and a new listing was whole.
