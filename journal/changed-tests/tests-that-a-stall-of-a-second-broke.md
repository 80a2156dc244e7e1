# Tests that a stall of a second broke

The shorter fleets' tests ran while a cgroup froze all, or a random half, of their processes or threads for 0.5 to 1.5 s every second or two, or while `fsfreeze` stopped their disk.
**Freezing half found nearly everything.** A freeze of every process, or of the disk alone, seldom causes an election. No failure was the product's.

| test | cause | change | why it is as strict |
|---|---|---|---|
| `TestEveryLibraryMayPreferReplicas`, and all that read through `test/stock`'s PHP driver | phpredis returns `false` both for a missing key and for an error such as `TRYAGAIN`. The driver printed either as an empty value, which the test took for a lost write. A mock server showed that; the failed run's own error was not recorded | The driver reports an error if `getLastError` has one | A nil reply is still an empty value, and fails at once. The other seven libraries' errors were already repeated |
| `TestIoredisReordersAPipelineOnRedisToo` | The letters kept their order in 2 runs of 6 beside the whole package, and in 1 try of 120 alone. That takes no Muster process: ioredis draws each command's route from the nodes that it knows. Why they then agreed was not traced | It has five tries, each on a new Redis cluster, and waits for ioredis's first answer | It claims that ioredis can reorder, and must still see that. Every try must now have exactly the letters that were sent, and not only as many |
| `TestStatusEndsTheWaitOfAGroupWhoseOtherWitnessHasReturned` | Its two groups end their minutes up to seconds apart, even with no stall, and it planned and confirmed throughout. Also, an election in either group adds an entry, which changes the plan | It only plans until both groups are in the plan, and then obeys the status | Each earlier answer must still say to wait for a minute, and the status must advise those very flags |
| That one, the other in `advice_test.go`, and the recoveries of data groups in `test/witnesses` | [A witness's election changes a plan](a-plan-lapses-when-a-witness-changes-its-leader.md), and for 1.5 s a group is not even latched | `confirmBetweenElections` plans again if the plan has lapsed and a term has changed, or if the command says that an earlier era may still get receipts | Any other failure ends the test, as does a lapse with no election. A doubt that never ends fails the wait. `mustRecover` also adds none of the flags that `rig.Fleet.Recover` would |

Swapping the roles in one Redis cluster, in place of starting a new one, did not work: its third failover in a row hung.

## Left as they are

- `TestALeaderWhoseNameLeadsElsewhereStillSweepsAliases` failed 2 runs of 11, with a stall every 1.7 s. It takes an election in each of three tries in a row.
- The recoveries of a witness in `test/witnesses` confirm once. None failed.
- `TestStatusEndsTheLatchOfThreeVotersAtNewAddresses` failed 1 run of 7. A voter was silent for the whole survey of the confirmation, so `recover` said that its slot had no process. No election shows that, so nothing excuses it.
- `TestEveryCommandOnOneHost` ran out of time both times that half its processes were frozen every few seconds. Its copy waits a minute for the frozen leader, and each new leader begins that minute again. Its limit allows for about four elections.
  By reading, it also fails if no voter leads during the few milliseconds in which it looks for the leader.

## Second reading

A second reader (a model) found the PHP driver and the test of ioredis as strict. The latter's five tries are about ioredis on Redis, and about nothing of Muster's.

`confirmBetweenElections` was **looser**: it compared a sum of terms, which a recover changes too. So a `recover --all` that founded one group, and then wrongly lapsed at the next, would have been repeated.
It now needs some process's term to have risen within one era. It still waits out a doubt about receipts without asking for an election, since that doubt also follows every outage.
