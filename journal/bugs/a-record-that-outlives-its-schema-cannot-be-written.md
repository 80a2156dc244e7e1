# A Nudsf record that outlived its schema could not be written

**Found by** a test that raced a schema's DELETE with its first use. The DELETE searched for users before the record was written, and the PUT read the schema before it was removed. Both succeeded. From then on every write that kept the `schemaId`, even of one block, got 404.

The two are in different groups, so no transaction covers them. Only the last option was built.

| option | why, or why not |
|---|---|
| each write first stores its intent, and the DELETE marks the schema before it searches | exact, but every write that names a schema becomes three, for the sake of a rare call |
| the DELETE marks the schema, and outwaits the writes in flight | a write can be applied minutes late, and a caller waits seconds |
| the write reads the schema again afterwards | it cannot take back a record that others have seen |
| keep deleted schemas for the records that name them | nothing would ever free them |
| an item that has a schema's ID may keep it when the schema has gone | chosen. It costs one more read, and only if the schema is missing |

**What remains.** Both calls can still succeed, where any order of them would refuse one. The record is then bound by no `presence` or `UNIQUE_KEY`, as if the schema had been replaced by an empty one. No other record can begin to name it.

**Test.** `TestWhatOutlivesItsSchemaCanStillBeWritten` replaces the open bug's test, which showed only that both succeed.

**Second reader.** The new test is strict about the effect, which is mended. The race is not mended, and no test shows it any longer. It has moved from the known issues to a sentence in the manual.

After that reading the open bug's test and its known issue were put back, beside the new test.
The race [has since been mended](a-schema-in-use-is-deleted.md), by the first option.
