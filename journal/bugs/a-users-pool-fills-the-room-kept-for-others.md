# One user's pool filled the room that is kept for the others

**Found by** an independent tester (a model).

**How it showed.** A user took values until the group was full, and a neighbour with 3 KB was refused every write.

**Cause.** The estimate of who holds most of the store sampled only sessions. Reservations, events and remembered replies were nobody's. And nothing kept back any of a table's 16,777,216 rows.

**Fix.** The estimate covers all four, each scaled to its memory. A reservation goes by its alias, an expiry by its key, and a selected event by its consumer. The last sixteenth of each table's rows is kept in the same way.
A reply has no key, so the leader counts each user's writes with IDs, for as long as replies are kept.

**Not chosen.** A user's name in each reply would change every snapshot and parcel, and the store knows no users.

**Cost.** One lock for each burst with IDs from a user with prefixes. A new leader takes the replies that it inherits for other users', until they are forgotten.

**Tests.** `frontend.TestWhateverAUserFillsTheStoreWithItLeavesRoom`, `frontend.TestAUserLeavesRowsForItsNeighbour`.
