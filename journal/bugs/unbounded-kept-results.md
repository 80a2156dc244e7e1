# One MGET could exhaust the memory of a leader with witnesses

**Found by** reading, and confirmed on a real fleet.

**Cause.** With witnesses, a round's results are copied, and wait for a receipt. The front end's bounds on replies apply only when it is given them, so the copies had none.
An `MGET` of 7 KB that named a 1 MiB value 1,000 times took a real leader from 46 MB to 909 MB, to say that the reply was too big. With marks it took 73 MB. `EXISTS` makes the same ops, and either may name 100,000 keys.

**Fix.** The front end is shown each result before it is copied (`frontend/trim.go`). It clears the values that no reply will have, and drops a connection whose copies pass `maxOverrun`, as it does for replies.

A plain bound for each request in the voter would have been shorter, but would fail an `EXISTS` whose reply is one number. Sharing equal values would not help with distinct keys.

**Tests.** `TestACommandOnManyLargeValuesTakesLittleMemory` and those in `frontend/trim_test.go`.
