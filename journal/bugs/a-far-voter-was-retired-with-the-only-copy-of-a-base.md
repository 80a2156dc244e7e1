# A far voter was retired with the only copy of a base

**Found by** an independent tester (a model), from reading. The simulator then showed it. It was not tried on real processes.

**How it showed.** In two zones, one far voter was paused while the other was replaced. The old one was retired when its successor was some entries behind it, and the witnesses' records already relied on those entries. The loss of the first zone just then would have left no current log that fits the records.

**Cause.** The leader remembered the most that any far voter had stored, whether or not that voter still had its slot.

**Fix.** Once a learner is otherwise ready, it counts for the base in place of the voter that is leaving. The base then stands still until it, or the other far voter, has passed that, and only then is a sound voter retired.

**Cost.** A handoff in the second zone waits for about one more sync. A far voter that has died is replaced as before.

**Test.** `TestAFarVoterIsRetiredOnlyOnceTheWestHasEveryBaseWithoutIt`.
