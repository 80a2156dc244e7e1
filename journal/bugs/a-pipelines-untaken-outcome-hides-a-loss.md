# A pipeline's untaken outcome hid a loss

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** A direct `Get` gave older state, while the `ErrLost` waited in a pipeline.

**Cause.** The loss counted as reported when the pipeline's call ended.

**Fix.** It counts when the outcome is taken.

**Cost.** Several of a pipeline's calls may fail with one loss.

**Test.** `TestAPipelinesUntakenOutcomeHidesNoLoss`.
