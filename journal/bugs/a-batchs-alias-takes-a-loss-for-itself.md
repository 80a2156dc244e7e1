# A batch's alias took a loss for itself

**Found by** a tester of the fixes (a model).

**How it showed.** After a lossy `recover`, a `Batch`'s write with an alias got `ErrLost`, and its next write was applied to the older state. A pipelined `Lookup` hid a loss from other calls in the same way. And one alias in a group that was down failed a whole `Batch`.

**Cause.** The search for a loss behind an alias claimed it, even as a step whose error the program had yet to see. `Send` also made that search in its loop, before sending anything.

**Fix.** A step claims no loss. While a loss is possible, a batch makes that search once for each alias's group, beside its other writes.

**What failed.** At first only the search left a loss unclaimed, and those writes went alone. An independent tester of the clients (a model) showed that reserving or resolving an alias still claimed one, so that 134 of 200 keys were created twice. Now the function that reports a loss takes the context, and claims nothing in a step. And a dead group's writes took all 256 turns for going alone, so 845 of 1,334 writes to healthy groups failed. They now go in their groups' lanes.

**Cost.** Those writes take a round more while a group that the client has written to has been silent for a second. Writes whose aliases are contested still share the 256 turns.

**Test.** `TestABatchWithAnAliasDoesNotWritePastALoss`, `TestAPipelinedLookupHidesNoLoss`, `TestAnAliasInAGroupThatIsDownHoldsUpNoOtherWriteOfItsBatch`, `TestAStepLeavesTheLossInAnAliasesGroupToItsCaller`.
