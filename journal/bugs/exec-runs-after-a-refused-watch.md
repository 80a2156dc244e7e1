# `EXEC` ran unguarded after a `WATCH` that was too long, or was sent with `ONCE`

**Found by** the outside review of `6876a3c`.

**How it showed.** Such a `WATCH` got `ERR`. A pipelined `EXEC` then overwrote another client's newer value. The proxy did the same.

**Cause.** Those errors were given before the code for `WATCH` had seen the command.

**Fix.** Every error to a `WATCH` outside a transaction now fails the next `EXEC`, in a voter and in the proxy. For that, the parser returns the first three words of a command that is too big.

**Cost.** None.

**Tests.** `frontend.TestNoTransactionRunsAfterAnErrorToItsWatch` and `proxy.TestAWatchThatIsRefusedUnreadFailsItsTransactionToo`.

**A second reader** read the change and found no gap. The original case no longer shows.
