# A new UNIQUE_KEY did not bind a later write

**Found by** an independent tester of the connectors (a model).

**How it showed.** A schema in use made a tag unique. A later PUT with an existing record's value got 201, and that record's blocks then got 409.

**Cause.** The earlier records had no aliases.

**Fix.** Such a change gets 403 while the schema is in use, by [the same steps as a deletion](a-schema-in-use-is-deleted.md). Giving the records aliases was not chosen, since two of them may share a value already.

**Cost.** To make a tag unique, move its records to a new schema.

**Test.** `udsf.TestOnlyAnUnusedSchemaGainsAUniqueKey`.
