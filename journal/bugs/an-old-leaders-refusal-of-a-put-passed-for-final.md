# An old leader's refusal of a put passed for final

**Found by** an independent tester of the clients (a model).

**How it showed.** With leaders of `85a9e87a`, 534 of 2,257 contended puts gave `ErrAliasTaken`, and were then applied by their repeats.

**Cause.** Such a leader does not know the word `TAKEN`, and remembers nothing under the ID. The client returned the failed condition all the same.

**Fix.** Unless the refusal is remembered, the error is `ErrUnavailable`, and says why.

**Cost.** A client or gateway that is upgraded before its voters cannot tell such a put that its alias is taken.

**Test.** `client.TestARefusalThatAnOlderLeaderDoesNotRememberIsNoFailedCondition`.
