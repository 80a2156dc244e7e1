# After a lossy recovery, two Nudsf records shared a `UNIQUE_KEY`

**Found by** an independent tester (a model), on real processes.

**How it showed.** A recovery lost a schema, and a record that had it was in a healthy group. The record was updated, and the function stored its schema again. A second record with the same value was then accepted.

**Cause.** A write with no schema to go by gave up the record's aliases. And a schema that did not exist was taken to have no users.

**Fix.** Such a write keeps the aliases of the values that it still has. A new schema with a `UNIQUE_KEY` first lists its users, and gets 403 if one lacks an alias that it calls for.
Refusing whenever it has any user would have kept the function from ever storing its schema again.

**Cost.** The first PUT of such a schema needs every group.

**What remains.** A survivor's unique value can change while its schema is being stored again, and then has no alias until its next write. Nor has a record from which the repair of aliases has taken one.

**Test.** `udsf.TestASchemaThatIsStoredAgainFindsItsUniqueValuesHeld`.
