# What the referee and the audit excuse
<!-- topic: finding what is wrong -->

Each excuse is a place where a bug can pass. Most were added one at a time, when a run failed for a reason that the design allowed. This list was made by reading both checkers
at `939c3e24`, so that each excuse can go with the design that needed it. The last column is an argument, and not a result: remove the excuse, and run the seeds.

## The simulator's referee

| where | what it excuses | what makes it needless |
|---|---|---|
| `promised`, `Excuse` | After a witness's roll call with three or more unsound slots, it, its data group and **all clients of the run** are no longer judged | Nothing: that is the limit of the promises. A data group's own roll calls are no longer excused |
| `Fleet.rolledBack` | After that, nothing is required of hash slots | Ownership in the witnesses' records |
| `afterLoss` | A lossy `recover` ends the checks of feeds, aliases, searches and repeated IDs. The owners' histories and the counter go on, without the calls whose entries the plan gave up | Those clients could forget what was lost too |
| `expectLoss`, `Destroy` | A key that has moved to or from a group is not judged once that group has lost entries. Nor are the voters of a group whose disks a fleet has destroyed | No design. The referee would have to follow each parcel's entries through both logs |
| [`forgetTracelessMoves`](changed-tests/a-move-that-has-left-no-trace.md) | An epoch may fall if the folder was lost and nothing else remembers the move | Ownership in the records, since no folder's history is then needed |
| [the clock of a `recover`](changed-tests/a-recover-that-waits-for-another-group.md) | Up to 100 s more, while another group has no leader. `endFaults` also ends that group's faults | The same, if a plan reads the records and not the other groups |
| [`allowForPoorDisks`](changed-tests/the-clients-stop-for-a-slow-disk-in-any-group.md) | The clients stop after 20 s, so that a slow disk can catch up | Not witnesses. Either a leader slows its clients for a lagging voter, which would hurt a healthy majority, or the run lowers its load to what that disk can bear, and does not stop it |
| `allowanceForDisks` | A thousand syncs more to recover | Nothing, but a bound from the syncs that a recovery needs would be far lower |
| `answer`, and `outlived` in `feed.go` | A failure that comes after the window of IDs counts as no answer | Dated IDs. A failed condition is then always true, and only `TOOLATE` leaves doubt |
| `settleWithDuplicates` | A leaderless script with three unsound slots need not come to rest | Nothing, since it may rightly latch. It could require the latch |
| `awaitsThirdVoter` | A named learner may wait while its promotion would cost the quorum | Nothing: that is a rule of the protocol |
| `liar` | Raft's invariants, in scripts in which a seated voter forges messages | Nothing: that is outside the model |

## The audit

| where | what it excuses | what makes it needless |
|---|---|---|
| `wholeFleetBack` | Eleven rules, in both groups, if the witnesses' disks go back too | Nothing: it looks like a power cut |
| `silentOriginal` | A copy may win if its original was silent for 400 ms. No breach is excused | Nothing: it looks like a restart |
| `Recovered` | After a lossy `recover`, the same eleven rules in that group, if a plan has listed a loss. Each session's history is also judged with no excuse until the fault, and from its first create afterwards. Aliases, counters and listings are excused **before and after the loss too**. A stream of new keys is not excused: each must survive unless a plan has listed its entry | Not wholly. With dated IDs, a lost ID's repeat may get only its first reply or `TOOLATE`, and `repeatedTransfers` can go. The rest could be judged afresh from the recovered state |
| [the minute](changed-tests/the-audits-minute-and-a-repair-of-aliases.md) | The clock stops while a repair of aliases waits for a group that a fault keeps down | A repair that needs no other group, or none at all where the witness's record shows that nothing was lost. Within the limits that is every `recover` |
| `mayNeed: operator` | An operator may help three to five voters that moved, or five that restart with two bad disks | Witnesses, since any three current disks restart a group. Superseded and swapped disks still need `replace` |
| `doubtsID` | `ErrUnknown` after any `recover` in the fleet | Dated IDs, if the Go client repeats the write and lets the group say `TOOLATE` |
| the end of the window | A write in doubt is not repeated after its window, and a later repeat may get any reply | Dated IDs. Such a repeat may get only the first reply or `TOOLATE` |

The outside check has one excuse. In the two scenarios whose operator confirms a loss, a wrong answer still breaks the required promises, but is not blamed on the smaller ones too, and repeats, pipelines' order, expiry events, `ErrLost` and the last `status` are not judged.
