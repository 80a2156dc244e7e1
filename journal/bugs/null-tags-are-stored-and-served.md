# Null tags were stored and served

**Found by** an independent tester of standards (a model).

**How it showed.** Readers were given `"tags":null`, null values and repeated values, which the OpenAPI file forbids. A search for the empty value found the null.

**Cause.** The decoded tags were checked, in which null is empty, and the original text was stored.

**Fix.** A null or repeated value gets 400. Null for all the tags is left out, as an empty object was.

**What failed.** The first fix checked all tags of a patched document. An independent tester of the fixes (a model) showed that a record or a timer which an earlier release had stored with a repeated value could then not be renewed, and so expired. Only the tags that a patch changes are now checked.

**Cost.** A record that was stored with such a value keeps it. A patch of that tag must remove it.

**Test.** `udsf.TestOnlySetsOfStringsAreStoredAsTags` and `udsf.TestARepeatedValueThatAnEarlierReleaseStoredBlocksNoOtherPatch`.
