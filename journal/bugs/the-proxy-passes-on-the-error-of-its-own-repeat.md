# The proxy passed on the error of its own repeat

**Found by** an independent tester of the core (a model).

**How it showed.** By reading: after a failover, a program could get `EXISTS` or `NOTFOUND` where Redis gives a value or an array.

**Cause.** [An earlier fix](a-refused-set-was-called-applied.md) gave a second form to the reply that stands in for lost values, and the proxy knew only `APPLIED`.

**Fix.** One function beside both forms recognizes them. The proxy closes the connection, as before that fix.

**Test.** `proxy.TestAProgramIsNotGivenTheErrorOfARepeatThatItDidNotSend`.
