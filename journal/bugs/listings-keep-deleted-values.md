# Listings keep deleted values in the leader's memory

**Found by** the outside review of `6876a3c`.

**How it showed.** In a review, a client wrote large values, listed them and deleted them, each time with a shorter page. The leader of the empty group then answered `OOM`.

**Cause.** The store's reused page was shortened without being cleared, so each of its 1,024 places could keep a record of 1 MiB alive.

**Fix.** The page is cleared before the next op.

**Cost.** None is known.

**Test.** `TestListedSessionsAreNotKeptAlive`.

**A second reader** read the fix and ran the review's own case again, which no longer shows the bug.
