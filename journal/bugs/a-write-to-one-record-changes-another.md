# A write to one record changed another

**Found by** an independent tester of the connectors (a model).

**How it showed.** Record 2 took a unique value that record 1 had given up. Record 1's ETag changed, its subscriber was told of an update, and its owner's `If-Match` failed.

**Cause.** A PUT that makes no read leaves its aliases. The next taker patched one away, and a session's version was its ETag.

**Fix.** That patch keeps the former version in a tag, which is then the ETag, and makes no notice. Reading before every PUT would cost all writes a round, and leave the aliases that are stored already.

The fix's author found another bug there. After freeing the alias, a keyed write went on under an ID whose refusal was remembered, and got a false 409. It now goes on to its next attempt.

**Cost.** An `If-Match` that fails takes a read, and with an idempotency-key twelve small writes.

**Test.** `udsf.TestTakingAUniqueValueLeavesItsFormerHolderAlone` and `udsf.TestAKeyedWriteTakesAUniqueValueThatWasGivenUp`.
