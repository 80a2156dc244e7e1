# A refused SET was called applied

**Found by** an independent tester of the client port (a model).

**How it showed.** The repeat of `ONCE id SET lock B NX GET` got `APPLIED`, though another held the lock.

**Cause.** Any repeat whose first reply held values got that word, whatever its remembered status.

**Fix.** It gets `EXISTS`, or its null again if the key was absent. A transaction with a read, whose writes all failed, gets the first one's error.

**Cost.** None.

**Test.** `frontend.TestTheRepeatOfARefusedWriteIsNotCalledApplied`.
