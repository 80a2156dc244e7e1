# With ioredis, a change of leader between `WATCH` and `EXEC` lost an update

**How it showed.** ioredis watched a key and read 0. Another client added 100, and the leader was killed. The transaction set the key to 1, with no error anywhere.

**Cause.** ioredis sends the transaction to the new leader, on a connection that has no watch.

**Fix.** A voter refuses the `WATCH` of a client that has named itself ioredis with `CLIENT SETINFO`, and the transaction that follows it. The error names `IFVERSION`.

**Cost.** Programs that use ioredis with `WATCH` must change, even those that never met a failover.

**Still open.** A library that does the same and gives no name is exposed. The new leader gets exactly the bytes of a transaction that never had a `WATCH`, on a connection that nothing ties to the old one.
Replicating the watches would not help, since it could not tell whose they were. Only refusing every client's `WATCH` would, and that would take it from the libraries that keep it soundly.

**Tests.** `frontend.TestALibraryThatCannotKeepAWatchIsRefusedOne`, and `frontend.TestOpenBugALibraryThatDoesNotNameItselfCanDropItsWatch` for what remains.
