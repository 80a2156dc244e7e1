# The proxy refused a free alias to a write with its own `ID`

**Found by** an independent tester (a model), on real processes.

**How it showed.** The alias had the key's hash tag, and a session of another hash slot had just let go of it. `SESSION.CREATE` got `REVOKED`, and `SESSION.PUT` got `NEEDS`, whether it was free or taken. Both ask for a token, which the proxy cannot give.

**Cause.** Such a write was passed on unchanged, and a voter cannot end a reservation for a key of another hash slot.

**Fix.** A put takes the Go client's steps. Any other write has the Go client reserve first, which ends a stale reservation, and is then sent unchanged, so that every attempt with its ID is the same.
It is sent even if the alias is taken, since an earlier attempt may have been applied. Its `REVOKED` then becomes `ERR TAKEN`.

**What failed.** `SESSION.ATOMIC` needs tokens, and those are among the arguments that its ID stands for, so a repeat would be refused as a reused ID. Using the reservation's present token again fails once the session has gone.
It never worked with both, and is now refused with an error that says to leave the ID to the proxy.

**Cost.** One more round for a write, other than a put, that has both its own ID and `RESERVE`.

**Test.** `programs.TestAPlainLibraryDoesAllThatTheGoClientDoes`.
