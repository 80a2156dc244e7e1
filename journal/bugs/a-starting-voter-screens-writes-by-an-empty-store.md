# A starting voter screened writes by an empty store

**Found by** an independent tester of the core (a model).

**How it showed.** In a restart under load, `TOOLATE` tore a transaction, undated and future IDs were applied, and a full group took more writes.

**Cause.** The front end judges a write as it parses it. A process that had no store yet held such a write, came to lead, and proposed it.

**Fix.** The leader refuses those with `TRYAGAIN`. At first that missed the writes which the front end had already decided against, since those are only recalled, as reads.
So the outside check's `pools` scenario saw `ERR ... needs feature level 7` from a fleet that had it. `IFOWNER` and `AFTER` could get the same.

**Cost.** A write that reaches a restarting group's next leader early is sent once more.

**Test.** `TestAWriteThatWasScreenedByAStartingVoterIsNotApplied` and `TestAWriteThatAStartingVoterWouldRejectIsTriedAgain`.
