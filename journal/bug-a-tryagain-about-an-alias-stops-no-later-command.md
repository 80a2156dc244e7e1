# A `TRYAGAIN` about an alias stops no later command (open)

**Found by** an independent tester, on real processes.

**How it showed.** After two changes of `hints.key`, a write got `TRYAGAIN` for its token, and the next write in the same pipeline was applied. The test goes on from there: the voter gets the key, the client resends the first write, and that one wins.
By the code, the same is true of the `TRYAGAIN` of a group whose aliases await a repair.

**Cause.** A voter stops a connection's later commands when it refuses a whole request. These two refusals are of one command, and the rest of its request runs.

**What was tried.** Closing the connection after the refusal of a token keeps the order, in the test. But a client must repeat that refusal for ten seconds, and would lose its connection each time, with every other call on it.
The test of those repeats failed for that reason, and the change was not kept. It also cannot cover closed aliases: the store judges those as it applies a log entry, which already holds the later writes. That would need a change to how entries are applied, which has not been tried.

**Cost.** Nothing was changed.

**Test.** `frontend.TestOpenBugATryAgainAboutAnAliasStopsNoLaterCommand`.
