# Through the proxy, a hung-up program's write replaced a later, confirmed one

**Found by** two independent testers (models), on real processes.

**How it showed.** A program hung up, connected again, and got `OK` for `SET k new`. The key ended with the older value.

| the hung-up program had sent | how often |
|---|---|
| one write, in a failover, and it connected again at once | 1 to 16% of programs |
| 200 writes in one packet, with no fault | every round |
| 3 MB of writes, half a second earlier | every round |
| the delete of a session, and the next program hung up on a create with its alias | the create ran first, and was refused |

**Cause.** The proxy learned of a hang-up when that connection's goroutine next ran, or when a timer of 100 ms fired, which each read reset. Nothing ordered either with the next connection's command.
And a connection that had hung up skipped the wait for an alias's holder, since nothing said which of two departures was the earlier.

**Fix.** [One queue of departures](../one-queue-of-departures.md), which is brought up to date before any input is handled. That entry has the options, and what failed.

**Cost.** One system call after each read, at most. A long pipeline is read ahead at once, within the same bound on memory as before.

**Tests.** `proxy.TestProgramsThatHangUpInFailoversSeeOneRedis`, `proxy.TestInputIsReadAheadAsSoonAsItsReaderWaits` and `proxy.TestACommandOnAnAliasWaitsThoughItsOwnProgramHasHungUp`.
