# A saved log is chosen over a source that was recovered on older disks

In the case "older" of `TestASavedLogGoesBeforeTheParcelOfASourceThatWasRecoveredOnLess`, the file won unasked. The two logs [have forked](../bugs/a-fork-with-a-higher-term-won-a-salvage.md), so the operator must now choose.
The test requires that the plan shows just that fork, names the file, and then requires the same session as before. Every other scenario that carries out a plan now also requires that it has no fork.

**Second reader.** None yet.
