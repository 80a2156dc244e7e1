# A lookup was taken for a nameless alias

**Found by** an independent tester of the Go client (a model).

**How it showed.** A transaction with two lookups got `ErrRejected`. So did a write with a lookup and a taken alias, in place of `ErrAliasTaken`.

**Cause.** The client does not know a lookup's alias, and two checks used the empty name.

**Fix.** Both pass over lookups.

**Cost.** None.

**Test.** `client.TestALookupIsNotTakenForAnAliasWithNoName`.
