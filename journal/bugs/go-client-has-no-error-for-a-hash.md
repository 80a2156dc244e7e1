# The Go client had no error for a key that holds a hash or a list

**How it showed.** `Store.Get` of a hash returned `%!w(<nil>) (WRONGTYPE ...)`, which matched none of the documented errors. So did a `TakeOver` whose filter passed a hash.

**Found by** an independent tester, on real processes.

**Cause.** The client assumed that only raw commands get `WRONGTYPE`.

**Fix.** The error matches `ErrRejected`. `TakeOver` leaves a hash or a list alone, since it has no owner to fence.

**Cost.** None.

**A second tester** read the change, and saw the test fail on real voters without it.

**Test.** `client.TestAHashIsRejectedAsASessionAndLeftOutOfATakeOver`.
