# A `TRYAGAIN` about an alias stopped no later command

**Found by** an independent tester, on real processes.

**How it showed.** After two changes of `hints.key`, a write got `TRYAGAIN` for its token, and the next write in the same pipeline was applied. The test goes on from there: the voter gets the key, the client resends the first write, and that one wins.
By the code, the same is true of the `TRYAGAIN` of a group whose aliases await a repair.

**Cause.** A voter stops a connection's later commands when it refuses a whole request. These two refusals are of one command, and the rest of its request runs.

**What was tried.** Closing the connection after the refusal of a token keeps the order, in the test. But a client must repeat that refusal for ten seconds, and would lose its connection each time, with every other call on it.
The test of those repeats failed for that reason, and the change was not kept. It also cannot cover closed aliases: the store judges those as it applies a log entry, which already holds the later writes.

A second attempt avoided both faults. After such a `TRYAGAIN` the connection stayed open for repeats that were refused in the same way, and only the first command that would have run was refused, which closed it.
A command that met closed aliases got `ERR`, as in a transaction, if a later one had already been submitted. The bug no longer showed in its test.

But **it caused more wrong answers than it cured.** On real voters with no fault, four callers of one ioredis client repeated a write with a doubted token for eight seconds, while twenty others sent pipelines of plain `SET`s.
Unchanged, none of 8,261 pipelines was out of order. With the change 210 of 3,421 were, though all their commands succeeded, because [ioredis resends refused commands by different routes](ioredis-reorders-a-pipeline.md).
Only tokens were measured. Closed aliases would refuse bystanders in the same way, for as long as the repair takes. The change was not kept.

A voter cannot tell a program's later write from another caller's on the same connection, so any rule that stops the one stops the other. The remaining choice is never to say `TRYAGAIN`,
which would bring back [the rejection of good tokens](rotate-hints-rejects-aliases.md). To hold the command until the key or the repair comes would stall every other caller on the connection, perhaps for minutes.

**Fix.** No connection that keeps its order gets `TRYAGAIN` over an alias any more. A token that does not verify gets [a `REVOKED` that is remembered](rotate-hints-rejects-aliases.md), and closed aliases get `ERR`. Libraries resend neither.
After `CLIENT UNORDERED` closed aliases still get `TRYAGAIN`, so the Go client of any release goes on waiting for the repair.

**Cost.** A stock client must repeat by itself a command that met closed aliases.

**Test.** `frontend.TestNoRefusalOverAnAliasInvitesAResendThatCouldOvertake`.
