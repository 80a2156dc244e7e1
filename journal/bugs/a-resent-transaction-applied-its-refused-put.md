# A resent transaction applied its refused put

**Found by** an independent tester of the clients (a model).

**How it showed.** A transaction had two puts of one key, and the first got `NEEDS`. The reply was lost, and the proxy's repeat applied that put after the second.

**Cause.** `NEEDS` is not remembered, so that a put can come again with tokens. The transaction's other writes were.

**Fix.** Behind a `Guard` that lists IDs, a put gets `REVOKED`, which is remembered.

**Not chosen.** Only recalling all writes once one ID is remembered. A client that resent the transaction with tokens, as `NEEDS` tells it to, would get `NEEDS` for ever.

**Cost.** It needs feature level 6. Such a put's next attempt needs a new ID.

**Test.** `frontend.TestARepeatedTransactionDoesNotApplyItsRefusedPut`.
