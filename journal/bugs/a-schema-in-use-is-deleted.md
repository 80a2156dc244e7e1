# A schema in use was deleted

**Found by** an independent tester of Nudsf (a model).

**How it showed.** A schema's DELETE and its first use both succeeded. [An earlier fix](a-record-that-outlives-its-schema-cannot-be-written.md) only kept the record writable.

**Cause.** The DELETE's search could not see a write that was still in flight to another group.

**Fix.** `udsf/intents.go` has the steps. The first design made the write in one transaction with its intent, but a transaction has no put, nor a digest for an idempotency-key. So the intent names the write's ID instead, and the DELETE uses that up.

**What failed.** At first every write under a schema was conditional on the version that it had read. An independent tester of the fixes (a model) had 16 callers PUT one record with no condition, and 114 of 640 keyed requests lost twelve races and got 409. Such a PUT now stores an intent after its first lost race, and writes with no condition. Storing one always would put two more writes in the schema's group for every PUT.

**Cost.** A write that names a schema takes up to two more reads, and an item's first use of one takes two more small writes in the schema's group. With a condition or a unique value, its keyed repeat may get 204 in place of 201. The race remains while a gateway of an earlier release runs.

**Test.** `udsf.TestASchemasDeletionStopsAFirstUseInFlight` and `udsf.TestAFirstUseStopsASchemasDeletionInFlight`, which force the race that the test of the open bug left to chance. Also `udsf.TestAPlainPutUnderASchemaOutlastsEveryRace` and `udsf.TestASchemasDeletionStopsAPlainPutThatLostARace`.
