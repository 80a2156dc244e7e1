# A schema in use was deleted

**Found by** an independent tester of Nudsf (a model).

**How it showed.** A schema's DELETE and its first use both succeeded. [An earlier fix](a-record-that-outlives-its-schema-cannot-be-written.md) only kept the record writable.

**Cause.** The DELETE's search could not see a write that was still in flight to another group.

**Fix.** `udsf/intents.go` has the steps. The first design made the write in one transaction with its intent, but a transaction has no put, nor a digest for an idempotency-key. So the intent names the write's ID instead, and the DELETE uses that up.

**Cost.** A write that names a schema takes up to two more reads, and an item's first use of one takes two more small writes in the schema's group. Its keyed repeat may get 204 in place of 201. The race remains while a gateway of an earlier release runs.

**Test.** `udsf.TestASchemasDeletionStopsAFirstUseInFlight` and `udsf.TestAFirstUseStopsASchemasDeletionInFlight`, which force the race that the test of the open bug left to chance.
