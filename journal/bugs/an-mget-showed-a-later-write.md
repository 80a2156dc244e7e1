# An MGET showed a write that its connection sent later

**Found by** an independent tester (a model), on real processes. It took no fault.

**How it showed.** `[MGET a b, CLIENT UNORDERED, SET a new]` through the proxy gave "new" in 182 and 190 of 200 pipelines.

**Cause.** A split read ends each hash slot's turn after its first pass, and then reads again. Only the ordered sequence held later commands back, and `CLIENT UNORDERED` left that at once.

**Fix.** `CLIENT UNORDERED` waits for the connection's jobs, so an ordered job never runs beside a later unordered one.

The first fix skipped the wait if no hash slot had a job, which is so from a split read's second pass on. Another tester (a model) sent `CLIENT UNORDERED` up to 3 ms after the `MGET`, and got "new" in 65 of 400. Now the sequence must be empty too.

**Not chosen.** Keeping the turns until the last pass. A read that waits for a dead group would then keep its other parts' room too.

**Cost.** A pipeline that changes its mode midway waits there once.

**Tests.** `proxy.TestASplitReadSeesNoLaterWriteOfAConnectionThatBecomesUnordered` and `proxy.TestAConnectionThatBecomesUnorderedWaitsForASplitReadsLaterPass`.
