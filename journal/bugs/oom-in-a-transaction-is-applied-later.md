# A transaction that the proxy answered with `OOM` was applied afterwards

**Found by** the outside review of `6876a3c`.

**How it showed.** The first attempt at a transaction was held up on its way to a full group. The repeat got `OOM`, and the program was told so. Room was made, and the first attempt arrived and was applied.

**Cause.** `OOM` is not remembered under an ID. The Go client knew that for a single write, but took any reply to `EXEC` for the outcome.

**Fix.** After an attempt that may yet be applied, an `OOM` among the elements of that reply is `ErrUnknown`, on which the proxy closes the connection.

**Cost.** None beyond that closed connection.

**Test.** `client.TestATransactionThatGetsOOMAfterAnUnansweredAttemptIsInDoubt`.

**A second reader** read the change and found no gap. The original case no longer shows.
