# A change of leader made `host remove` refuse, and two tests fail

**Found by** the project's own tests, on a crowded machine.

**How it showed.** In `TestNoSlotMovesWhileItsGroupLacksAnotherVoter`, `host remove` said that a group was not whole, and to mend a voter that could not reach a leader. The group had just handed its leadership over, and nothing needed mending.

**Cause.** The commands wait for an election only while no voter leads. Here the new leader answered, and one follower had yet to hear of it.

**Fix.** `rebalance`, `host remove`, `restart` and `upgrade` now wait up to five seconds for such a voter before they make their plan.
So do the checks that `restart` and `upgrade` make between hosts, which a tester saw that the first fix had missed.

**Cost.** Beside a voter that is really cut off, their refusal comes five seconds later.

**Test.** `upkeep.TestAVoterThatHasYetToHearOfANewLeaderStopsNoRelocationOrRestart`. A tester saw it fail without the fix, and ran `restart` seven times on real processes, five of them while leaders were paused. Each finished.
Another saw its case of the check between hosts fail without that wait, and repeated those seven runs with it.

In the same run, `TestRedisTools` failed because a voter that was elected again closed `redis-benchmark`'s connection, as it must. [That test was wrong](../changed-tests/redis-benchmark-and-a-leader-that-is-elected-again.md).
