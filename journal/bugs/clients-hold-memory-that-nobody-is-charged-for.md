# Clients held memory that nobody was charged for

**Found by** an independent tester of the store under stress (a model).

**How it showed.** One client took voters to between 400 and 900 MiB, against a bound of 256: by hanging up inside transactions, by pipelining reads behind a reply that waited for a leader or a move, or by leaving the end of long replies unread.

**Cause.** The account counted lengths, and the heap held capacities. A closed connection kept its transaction, and a timer kept the connection for five seconds. A burst that waited its turn kept the room of its largest possible reply, and its request. A buffer that later output had been queued behind was never shrunk.

**Fix.** Each is freed or charged. A closed connection drops its state and its timer. A waiting burst keeps only its replies, and is charged for itself too. Queued buffers come under the loop's bound on spare room, and one that is still too full to shrink is charged whole.

**Cost.** Replies that finish out of turn are copied once more.

**Test.** `frontend.TestRandomClientsAreChargedForWhatTheHeapHolds`, `frontend.TestAClientIsChargedForTheSlackOfItsOutput`, `loop.TestTheBufferOfALongReplyIsChargedOrFreed`.
