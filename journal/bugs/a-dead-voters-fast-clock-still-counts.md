# A dead voter's fast clock still counts (open)

**Found by** an independent tester of the last fixes (a model).

**How it showed.** A voter died with a fast clock. Over 30 s later, the leader's and a follower's went fast too. A session was deleted 30 minutes early, in 2 runs of 2.

**Cause.** `expiryDate` counts old readings, and caps the date by the fresh ones only if there are exactly three.

**Fix.** `675260bd` capped it with four too, and kept the session. But two slow followers beside a dead voter then stopped all expiries, so that was undone. The leader sees the same in both cases.

**Test.** A script of `TestOpenBugOfEachScript`.
