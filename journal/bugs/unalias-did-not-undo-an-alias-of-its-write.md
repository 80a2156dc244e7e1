# UNALIAS did not undo an ALIAS of its own write

**Found by** an independent tester (a model), who compared the proxy with a voter.

**How it showed.** A write with `ALIAS y RESERVE UNALIAS y` kept the alias through the proxy, and dropped it at a voter, where the later of the two counts.

**Cause.** The Go client sends a write's aliases after its other options, once it has their tokens. So its own `Alias` and `Unalias` had the same fault.

**Fix.** `Unalias` drops an earlier `Alias` of that name from the write.

**Cost.** That alias is not reserved, so the write succeeds even if another session has it.

**Test.** `client.TestTheLaterOfAliasAndUnaliasCounts`.
