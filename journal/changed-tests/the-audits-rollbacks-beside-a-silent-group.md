# The audit's rollbacks beside a silent group

In a fleet of two groups, a write now waits for its mark however long the other group is silent. The audit's fault "five backups restored over writes that the paused other group missed" repeated one write until it was saved, which would now never end.
It sends that write once, and an acknowledgement is a breach. The load goes on as before. That fault and the rollbacks by a moment no longer have a known issue to excuse them, so any loss without a latch fails the run.
One case of `audit.TestTheVerdictExcusesOnlyARecoverOrAKnownIssue` named that issue, and now names another.

A transaction that a reader saw, whose reply was lost in a kill, and which a `recover` then lost, gets `CONFLICT` when it is repeated. The audit took that for a refused write that had been applied.
If the first attempt had no answer, that is now a breach of "an ID takes effect once", as it is for other writes. It still fails the run unless that very group was recovered from lost disks or met a known issue. No whole audit has run with this change.

A second reader checked this, by reading. The rollbacks are stricter, since their excuse is gone. The change for transactions is more lenient, but only for one whose first attempt had no answer, and only in a group whose losses are excused anyway.
Another reader checked this, and staged the case on real voters. A voter cannot tell such a repeat from a new write, so the audit's own client needs the excuse. It is now given only if the whole group died, or a plan was confirmed, during that very call.
The Go client has no such excuse, and [was wrong](../bugs/the-client-calls-a-lost-write-unapplied.md). The audit accepts its new `ErrUnknown` only if a plan was confirmed during the call, the fleet has lost writes on purpose, or an older build is running.

Another reader checked both by reading. The excuse for the audit's own client only gained a condition, so it is stricter. The allowance is needed, takes only that one error and only of a write, and leaves the write to be judged as one in doubt.
It is wider than the rule in one way: it would accept a needless `ErrUnknown` after a `recover` that lost nothing. The audit cannot easily tell which of its plans ran at feature level 4, so `test.TestAWriteInDoubtGetsItsResultAfterARecoverThatLosesNothing` now demands the result there.
`test.TestAWriteThatOthersHaveReadIsNotReportedAsFailedAfterItsIDIsLost` has one more case, and two of its steps are now methods, with the same statements.

A further reader read that change, and every other change to the audit since `bb773e1`. The new `ErrUnknown` is a documented answer, and its write is still judged as one in doubt. The one order for all answers and the excuses by group are stricter than before.
A write that is no longer [repeated after its window for IDs](../bugs/the-audit-repeats-a-forgotten-id.md) stays in the record as one in doubt, so that change is as strict too.
Three parts were weaker than they were meant to be, and are now tightened.

- The one write beside the silent group went to a fixed voter, so a follower's `MOVED` passed the check. It is now sent on until it reaches the leader.
- The audit's operator sometimes recovers a group during that fault, which excused any loss in that group. In that fault a `recover` now excuses nothing.
- The operator chose between two sessions with one alias whenever a repair asked. That question is now a breach, unless the fleet has lost writes on purpose.

Another reader checked these three, by reading the diff. Each only adds a condition or removes an excuse, so each is stricter. The second sets a flag for good, which is safe since such a fleet has only that one fault.
The first takes any outcome but `MOVED` or a failure to connect as the leader's, so a follower's `CLUSTERDOWN` or a broken connection still passes it, as before.
A second reader checked these three, by reading. Each only adds a demand or removes an excuse, so all are stricter. None has a unit test, and two gaps remain.
Any refusal but `MOVED`, or a lost reply, counts as having reached the leader. And that fault's fleet is still marked as losing writes on purpose, so a false `ErrLost`, a fall in the Go client's own counters or a question about an alias would pass there.
