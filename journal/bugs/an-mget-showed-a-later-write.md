# An MGET showed a write that its connection sent later

**Found by** an independent tester (a model), on real processes. It took no fault.

**How it showed.** `[MGET a b, CLIENT UNORDERED, SET a new]` through the proxy gave "new" in 182 and 190 of 200 pipelines.

**Cause.** A split read ends each hash slot's turn after its first pass, and then reads again. Only the ordered sequence held later commands back, and `CLIENT UNORDERED` left that at once.

**Fix.** `CLIENT UNORDERED` waits for the connection's jobs, so an ordered job never runs beside a later unordered one.

**Not chosen.** Keeping the turns until the last pass. A read that waits for a dead group would then keep its other parts' room too.

**Cost.** A pipeline that changes its mode midway waits there once.

**Test.** `proxy.TestASplitReadSeesNoLaterWriteOfAConnectionThatBecomesUnordered`.
