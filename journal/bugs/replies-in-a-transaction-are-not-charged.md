# Replies that wait inside a transaction are charged to nobody

**Found by** the outside review of `6876a3c`.

**How it showed.** In a review, a reader pipelined `MULTI`, `GET`, large `ECHO`s and `EXEC` while three followers stalled. The leader grew to twice its memory limit.

**Cause.** `EXEC` stopped counting the transaction's bytes, but its queue and the replies in it lived until the voter answered.

**Fix.** They count as the connection's unread replies until then, so its input pauses at 16 MiB, and its user is charged.

**Cost.** None is known.

**Test.** `TestRepliesThatWaitInATransactionAreCharged`.

**A second reader** read the fix and ran the review's own case again, which no longer shows the bug.
