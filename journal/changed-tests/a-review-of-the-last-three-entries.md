# A review of the last three entries
A reviewer who wrote none of those changes compared each with the check that it replaced.

| change | verdict |
|---|---|
| the expiry that an unanswered write set | Stricter. The new bound is never earlier than the old one. |
| a cursor that went back | As strict. Only an index changed its type, after the check that bounds it. |
| orders that regroup a move | As strict. An order for part of a frozen move must still leave the snapshot as it was. |
| the deed that only some voters remember | **It was less strict.** Every voter had the deed, so a `recover` that asked one voter of each group would have passed. Before the second recovery, four of each five now lose their files of deeds. The test also waited for `deeds.0`, though either of the two files may be written first. |

The reviewer also changed these, and added passes of an alias to the random runs, which sends every seed down another path.

- `sim.TestABusyLeaderIsReplacedSoonAndLessSoonEachTime` failed on 6 of seeds 1 to 60, at its upper bound. [The system was wrong](../bugs/README.md). The third failover must now take two waits and the fourth four, each from 10 ms less to 30 ms more. The third had no lower bound, and the fourth's was two waits.
- `sim.TestALeaderThatRunsAgainInTheMiddleOfAnElectionSoonLeadsAgain` failed on 4 of seeds 4 to 33, and again the system was wrong. It runs 18 seeds in place of 3, so that it meets that case.

Another reader checked those two, and found them stricter: each bound is the same or tighter, and the seeds include the old ones.

Every other named scenario passed on seeds 4 to 33.
