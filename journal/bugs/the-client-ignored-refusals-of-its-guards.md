# The client ignored refusals of its guards

**Found by** an independent tester of the design, by reading (a model).

**How it showed.** A voter that refused `CLIENT POSITIONS`, `DEADLINE` or `LOGTIME` was used all the same, with no check for lost or late writes.

**Cause.** That served voters from before `939c3e24`.

**Fix.** A refusal fails the connection. The other code for programs of that age has gone too: verdicts without a position, and the wait that `CLIENT PLAINACKS` turned off.

**Not chosen.** Dropping the `ERR` before `TAKEN`, which was also for old Go clients. The reference has since told stock clients to match it.

**Cost.** The client needs voters of `939c3e24` or later. An older Go client may report a false loss after an acknowledgement beside a move.

**Test.** `client.TestAVoterThatRefusesAGuardGetsNoCall`.
