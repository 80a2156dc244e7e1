# A batch gave an internal error for a value in quarantine

**Found by** an independent tester (a model).

**How it showed.** `Store.Create` gave `ErrAliasTaken`, and the same create in a `Batch` gave "a reservation was revoked, or its alias inherited", which matches none of the package's errors.

**Cause.** A batch makes the first request for each reservation itself, and left only `EXISTS` to the code that judges refusals for a single write.

**Fix.** It leaves to that code every refusal that speaks of the alias. The cost is one more request for such a write.

**Test.** `client.TestABatchNamesAValueThatIsInQuarantine`.
