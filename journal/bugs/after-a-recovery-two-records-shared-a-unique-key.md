# After a lossy recovery, two Nudsf records shared a `UNIQUE_KEY`

**Found by** an independent tester (a model), on real processes.

**How it showed.** A recovery lost a schema, and a record that had it was in a healthy group. The record was updated, and the function stored its schema again. A second record with the same value was then accepted.

**Cause.** A write with no schema to go by gave up the record's aliases. And a schema that did not exist was taken to have no users.

**Fix.** Such a write keeps the aliases of the values that it still has. A new schema with a `UNIQUE_KEY` first lists its users, and gets 403 if one lacks an alias that it calls for.
Refusing whenever it has any user would have kept the function from ever storing its schema again.

**Cost.** The first PUT of such a schema needs every group.

**A survivor's unique value could still change** between that listing and the schema's write, and then had no alias. Each side now stores an intent first, as a first use does. The schema uses up the survivors' intents before it lists them, and a survivor gets 503 while the schema has one.
To refuse new values while the schema is missing was not chosen, since nothing then says which tags are unique. The cost is three more calls for each such write, and a second listing for a new schema.

**A record from which the repair had taken the alias** left its value free once the other was deleted. The repair now marks the schema first, and a write under a marked schema searches for each value that it takes.
Every such write reads its schema anyway, so other schemas pay nothing. To search always would have made every first write need every group. The mark lasts as long as the schema, since nothing says when the last such record has gone.
A write that read the schema just before the mark makes no search. It could matter only if the repair and the other record's deletion both fall within that write.

**Tests.** `udsf.TestASchemaThatIsStoredAgainFindsItsUniqueValuesHeld`, `udsf.TestASurvivorRacesItsNewSchema`, `udsf.TestARecordThatARepairHasStrippedKeepsItsUniqueValue` and `TestARepairMarksTheSchemaOfANudsfRecordThatLosesItsUniqueValue`.
