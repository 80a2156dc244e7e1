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
[A limit](../../docs/known-issues.md#a-listing-across-a-restore-that-nothing-remembers-can-skip-sessions) remains. No group serves below level 4 any more, so the case without tags is gone.

**From feature level 7 the tag has 23 bits.** "It cannot be longer" was wrong: the proxy XORs the tag into its hash of the map, which has 23. A plain `SCAN` keeps 4 bits for its count of moves, and XORs the wraps into the tag as before, multiplied by an odd number so that they do not cancel a restore's short step.

- The width belongs to the restore, and not to the level. Changing it with the level would have ended every listing of a restored or resized group at `upgrade --finish`, and released proxies would have failed at once. They now fail, with an error, only after the next restore.
- The proxy used to see a changed map in the 11 bits that no tag had. Now the group sees a wrong tag. But a voter of `edbca18c` takes a cursor of over 38 bits for the end, which would have skipped its sessions in mid-upgrade. So an empty last page behind a wide tag cost one more page, which confirmed the tag. That went, with its test, once no such voter could be in the fleet.
- Writing the proof showed a hole: witnesses that were rolled back past a restore, rather than lost, gave the next restore its tag for certain. That step is now random too, from 1 to 2,047.

**The proof of what remains.** Let a restore R have given a cursor, and let no disk or record that the next founder sees have a trace of R. R could have drawn any of N tags, and the founder's inputs are the same for all N. So whatever it picks, even at random, it picks R's in at least one run of N, and a uniform choice reaches that bound.
A tag from the clock does no better, since R's time is unknown too. N is 8,384,511 with no witnessed number. It cannot be much more: the proxy's cursor has 63 bits, less 14 for a group and 26 for a row.
With a witnessed number the founder knows only that one number, and not whether it is current. To keep 4,095 successive tags apart it must step by less than 8,384,512 / 4,094, so N is 2,047. Giving up that guarantee would make both chances one in eight million, but would add a chance where there is none now.
If hash slots have also moved, a changed count or hash can cancel a changed tag, with one chance in 2^23. Only cursors in the order of the keys' hashes would need no tag, and those need another index.

**A second reader** (a model) found that the proof holds: with a finite cursor and no trace of R, some chance must remain. The figure of 2,047 is forced only while a witness keeps one number, and 4,094 restores are to be told apart. The limit now says so, and that below level 7 rolled-back witnesses give the same tag for certain.

**It is an open bug again.** The proof is only of cursors that name a row. A reviewer (a model) pointed out that cursors in the order of hashes would be a fix, at the price of another index. That was not built.

**Two more ways were weighed, and not built.** A restore could put each session back in the row that it had, so that an old cursor stayed right and needed no tag. But backups have no rows, and a restore into other groups, or a salvage, merges sessions whose rows collide.
A tag that counts the clock's ticks differs for certain between restores that are more than a tick and less than a whole turn apart. But a rollback of whole machines, which is what makes a restore forgotten, can take their clocks back too, and two restores in one tick would share a tag for certain.

**Tests.** `session.TestOpenBugARestoreThatNothingRemembersCanShareItsTag`, `session.TestWitnessesThatWentBackPastARestoreRarelyGiveItsTag`, `session.TestAnUpgradeEndsNoListingAndTheNextRestoreEndsAll`,
`test.TestAListingThatSpansARestoreFailsRatherThanSkipSessions`, `session.TestACursorFromBeforeARestoreIsRefused`, `proxy.TestAScanKeepsACursorsTagAndStartsAgainAfterARestore`,
`session.TestNoRestoreHasTheTagOfTheOneBefore`, `session.TestWithWitnessesNoTagComesAgainThoughEveryDiskIsLost` and `sim.TestARestoreOnEmptyDisksIsNumberedFromTheWitnesses`.

**A tester** upgraded a fleet from `6876a3c`, began a listing, and restored the fleet. The old cursor was refused, and a new listing was whole.
