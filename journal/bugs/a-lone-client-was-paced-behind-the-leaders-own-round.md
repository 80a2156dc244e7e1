# A lone client was paced behind the leader's own round

**Found by** the simulator. `TestAClientThatWaitsForEachAnswerIsNotPaced` failed with its third seed after a change to checkpoints, and passed again some commits later.

**Cause.** Neither change had to do with it: each only moved the run's timing. A leader takes a request that arrives during a round as a sign of several clients, and has the next round wait for the interval.
In that run the request arrived during a round that only committed log time. An idle leader begins one every ten seconds, and more often while sessions expire. Of 300 seeds, that one alone met it.
On real processes it could cost such a request one interval, which is 16 ms at most.

**Fix.** A round for which no client waits is no such sign. The request's round begins once that one is answered.

**Test.** `sim.TestAClientThatWaitsForEachAnswerIsNotPacedBehindTheLeadersOwnRound` holds that round back, and failed with every seed.
