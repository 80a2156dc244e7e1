# A patch's test gave the wrong verdict

**Found by** an independent tester of standards (a model).

**How it showed.** A test of a missing member against null passed, and the guarded write was made. `[5,null]` did not equal itself, nor 10.0 equal 10.

**Cause.** The library took missing for null, compared numbers as text, and panicked on a null in an array.

**Fix.** The gateway compares decoded values, and numbers by their exact value.

**Test.** `record.TestEachItemOfAPatchHasItsStandardMeaning`.
