# A rebuilt follower that led

`TestALeaderDoesNotYieldToThePreferredVoterDuringASnapshot` kills the leader, and then rebuilds the last slot while the new leader must stay.
It took for granted that the last slot never wins that election. It can, since [the followers with the longest logs now campaign first](../rhythm.md#a-leader-that-dies), and the test then killed the leader itself.
In that case it now rebuilds the slot before. Its checks are unchanged.

**A second reader (a model) agrees.** A follower is still rebuilt over the narrow link, under the same two checks.
