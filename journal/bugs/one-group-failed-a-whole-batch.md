# One group that was down failed a whole batch

**Found by** an independent tester of the Go client (a model).

**How it showed.** Of 101 writes, one had an alias in a group that was down. The other 100 were never sent.

**Cause.** `Send` made all reservations, then all writes, then the contested ones. And a group's next wave waited for every call of the last.

**Fix.** Each group has a queue, which a write joins once its own reservations are made. Each round is filled up from the queue.

**Cost.** A batch with aliases may leave in several writes to a socket. Calls for a frozen hash slot can still fill their own group's share.

**Test.** `client.TestAWriteOfABatchWaitsOnlyForItsOwnReservations`.
