# A sound voter was retired for one that was far behind

**Found by** an independent tester (a model).

**How it showed.** `muster replace` named a process whose link was slower than the group's writes. The sound voter was retired at entry 853, when its successor had entry 109, and that never caught up. After two such commands and one death, the group saved nothing.

**Cause.** A learner only had to store the entry that admitted it, which any snapshot has. Only a leader that was itself to be retired waited for more, and then only for a while.

**Fix.** While the incumbent answers, it is retired only for a learner that keeps up, or has passed it. That replaces the leader's own wait.
At first the learner had to be within a moment of the leader, and `TestALeaderThatIsReplacedDoesNotTradePlacesWithAnUnreachableVoter` failed: its learner's syncs take a second, so it is always that far behind. An allowance for its reported sync time failed too, since a new leader has no report. A learner may now trail by up to ten seconds, if that time is not growing.
A tester of that (a model) had a narrow link carry one small snapshot after another, each as quickly as the last. Time in which a snapshot is sent no longer counts: `TestALearnerKeepsPaceOnlyIfItsLapsAreShortAndOfEntries`.
`replace`, `rebalance`, `host remove` and `site return` all move a voter by this handoff, and the learner's status says what it waits for.

**Cost.** Such a command times out while the new process is slower than the writes. If the incumbent stops, the learner is seated as before.

**Test.** `TestASoundVoterIsNotRetiredForALearnerThatIsFarBehind`.
