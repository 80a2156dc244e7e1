# `recover` without a dead witness was unreliable

**Found by** an independent tester of [the first fix](recover-refused-a-group-that-waited-for-a-lost-witness.md) (a model).

| how it showed | cause | fix |
|---|---|---|
| A plan of `recover --all --dead w1` was out of date after 10 s | The stranded leader still logged its time, and a plan names each log's end | A stranded leader begins no round. Its log time stands still anyway |
| After a power cut from which `w1` never returned, that command found nothing to recover | It looked only for waiting groups that had a leader | It also takes a group whose restart waits for a witness, if one of those is named |
| `--group 0 --dead w1` demanded that group 1 be called dead, though it ran | Only latched groups' logs were read | So are those of groups that wait for a witness |
| `status` named no way out of that power cut | | It names the command, as a last resort, if no voter of one witness answers and the other serves |
| The plan spoke of a leader that might be serving out of sight | A record that was still joining gave receipts, which count for nothing | A stranded group's plan gives the next doubt instead, which is the silent witness |

**Rejected.** A plan could have accepted a log that has grown in the same term. But then it would also accept writes that were saved while the witness was briefly back.

**Cost.** None in formats. A plan for one group takes a few seconds longer while others wait for a witness.

**Tests.** `TestAStrandedGroupsPlanHoldsWhileTheOperatorReadsIt` and `TestGroupsWithNoLeaderAreRecoveredWithoutAWitnessThatIsGone`. The last row has only the tester's script.
