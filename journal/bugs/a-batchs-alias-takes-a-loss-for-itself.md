# A batch's alias took a loss for itself

**Found by** a tester of the fixes (a model).

**How it showed.** After a lossy `recover`, a `Batch`'s write with an alias got `ErrLost`, and its next write was applied to the older state. A pipelined `Lookup` hid a loss from other calls in the same way. And one alias in a group that was down failed a whole `Batch`.

**Cause.** The search for a loss behind an alias claimed it, even as a step whose error the program had yet to see. `Send` also made that search in its loop, before sending anything.

**Fix.** A step claims no loss. While a loss is possible, a batch's writes with aliases go alone, beside the others.

**Cost.** Those writes are not coalesced while a group that the client has written to has been silent for a second. That was not measured.

**Test.** `TestABatchWithAnAliasDoesNotWritePastALoss`, `TestAPipelinedLookupHidesNoLoss`, `TestAnAliasInAGroupThatIsDownHoldsUpNoOtherWriteOfItsBatch`.
