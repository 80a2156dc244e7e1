# A review up to 962f290

A reviewer who wrote none of it read every change to the tests, the drills, the simulator and the audit from 12ce355 to 962f290. No limit, timing, workload or seed was eased, and the shared helpers check what the code that they replaced did. These changed:

| test | what was wrong, and what it requires now |
|---|---|
| `client.TestAFailoverNeedsNoNewConnectionToTheNewLeader` | **It passed with its bug.** One clean failover is enough for it, and the client from before ac05237 had one within 12 s, in four runs of four. Each attempt now has a new client, with no connections left from the last, and freezes the follower that the client would ask first. The old client fails three runs of three, and the new one passes ten of ten. |
| `test.TestRecoveringBesideLiveVotersUnderTheSameNamesFencesThem` | It was as strict: the cut hides the live voters only from the operator, and is healed before the old checks. `recover` must now also exit with an error. So must `rotate routes` in `TestTheKeysForRoutesAreNotRotatedWhileAGroupIsLatched`. |
| `loop.TestAFloodIsTurnedAwayAndNobodyElse` | It allowed 4 probes of 20 to be lost to [a bug](../bugs/README.md). It now allows none. |

Another reader checked the last two, which only add a demand.

The election of 99af4da was compared with the one before in the simulator, with 400 seeds for each case. The leader was cut off, and one of the two preferred followers had the fault. The figures are the mean and the longest time without a leader, in ms, at a round trip of 70 ms. "Mixed" has two slots on the old rules.

| fault | before | after | mixed |
|---|---|---|---|
| it hears nobody | 788, 4,766 | 589, 2,024 | 622, 3,607 |
| nobody hears it | 735, 4,767 | 290, 328 | 416, 3,605 |
| each of its links is cut one way, by chance | 627, 3,823 | 373, 1,647 | 447, 1,647 |
| its disk has stalled | 857, 4,766 | 298, 1,833 | 480, 3,606 |
| all disks stall in turn | 874, 1,700 | 478, 1,136 | 776, 1,535 |

At a round trip of 1 ms the means are within 3%, though with disks that stall in turn the median rose from 301 to 500 ms.

3c538bb has a price. With every write of a client delayed by 250 ms, it learned of a frozen leader's successor after 25 rounds of its watchdog (10 ms each), against 14 before, in three runs of each. A delay of 100 ms cost nothing. `longestAllowance` bounds this, and it was kept.
