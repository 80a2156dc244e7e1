# A pipeline's applied write was called failed

**Found by** an independent tester (a model).

**How it showed.** A pipeline of `goredis.New` wrote to two groups, of which one was down, and its context ended. The other group's `INCR` had been applied and answered, yet its error was a bare `context deadline exceeded`, as for a write that was never sent.
Under ordinary faults, 2,487 of 5,127 pipelined writes with such an error had been applied.

**Cause.** If the context ends between two attempts, go-redis gives that error to every command.

**Fix.** The hooks already knew which commands may not be sent again. They now keep each one's outcome too, and put it back. If any is `ErrUnknown`, so is the pipeline's error.

**Cost.** None.

**Test.** `TestAPipelineThatRunsOutOfTimeKeepsTheOutcomesOfItsWrites`.
