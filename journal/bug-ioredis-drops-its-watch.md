# With ioredis, a change of leader between `WATCH` and `EXEC` lost an update

**How it showed.** ioredis watched a key and read 0. Another client added 100, and the leader was killed. The transaction set the key to 1, with no error anywhere.

**Cause.** ioredis sends the transaction to the new leader, on a connection that has no watch.

**Fix.** A voter refuses the `WATCH` of a client that has named itself ioredis with `CLIENT SETINFO`, and the transaction that follows it. The error names `IFVERSION`.

A second reader found that this missed ioredis 4.31 and 5.4, and its fork iovalkey 0.4, which gave no name. All of them begin a connection with a bare `info`, to see that the server is ready,
so a connection that has given no name and begins so is now refused too. With their default settings, and with `disableClientInfo`, those three and ioredis 5.11 and 6.2 then had their `WATCH` refused by a real group.

**Cost.** Programs that use ioredis with `WATCH` must change, even those that never met a failover. Another client that has no name and begins with a bare `info` is refused `WATCH` until it gives one.

**Still open.** A library that does the same and shows neither sign is exposed, as is a nameless ioredis with `enableReadyCheck: false`. The new leader gets exactly the bytes of a transaction that never had a `WATCH`, on a connection that nothing ties to the old one.
Replicating the watches would not help, since it could not tell whose they were. Only refusing every client's `WATCH` would, and that would take it from the libraries that keep it soundly.

**Tests.** `frontend.TestALibraryThatCannotKeepAWatchIsRefusedOne` and `frontend.TestANamelessIoredisIsKnownByItsGreeting`, and `frontend.TestOpenBugALibraryThatDoesNotNameItselfCanDropItsWatch` for what remains.

**A third reader** saw that cost with go-redis: with `DisableIdentity`, a connection that began with `Info` was refused its `WATCH`, and with the default settings it was not. The Go client, the proxy and the sweeper send voters neither command.
