# `Modify` dropped a lookup, and searches missed the session

**Found by** an independent tester of the Go client (a model).

**How it showed.** A `Modify` replaced `Aliases` with one new address. The tag stayed, but after the next sweep `ByLookup` found nothing.

**Cause.** A lookup shows as an alias, so `Modify` sent `UNALIAS` for it.

**Fix.** `Modify` keeps a lookup's alias exactly if the tag keeps its value, and returns the aliases as stored. The form of those aliases is now in package `keyspace`, which the client shares with the store.

**Cost.** None. A write that names a lookup's alias in `UNALIAS` still removes it.

**Test.** `TestModifyKeepsALookupForAsLongAsItsValue`.
