# Crowded groups starved their witnesses

**Found by** an independent tester (a model).

**How it showed.** Forty groups and their two witnesses shared two or three cores, and were offered 5,000 commands a second. Up to nine tenths of the calls failed.

**Cause.** Every answer waits for one of two witnesses' leaders, and each of those had the share of one process in 210. [Fewer rounds did not help](../starved-witnesses.md).

**Fix.** A data voter whose host in `fleet.toml` also has a witness's voter lowers its own priority, if that host has over two data voters for each processor. It goes just far enough for the crowd to weigh two ordinary processes on each.
That needs no privilege, and works under any supervisor. A priority that the operator has chosen stays.

These are single runs of the tester's script, on a machine that other programs used too.

| answered a second | three cores | two cores |
|---|--:|--:|
| before | about 5,000, after three bad seconds | 730 |
| after | about 5,000 | 4,771 |

**Rejected.** A fixed `nice 15` under `muster up` would let any one busy program starve a small fleet's voters. Raising the witnesses' priority takes a privilege.

**Cost.** Other programs on such a machine get more of it than before. Pods have their own names and cgroups, so nothing changes for them. A quota on processor time is not counted, only the processors that the voter may run on.

**Tests.** `test.TestACrowdOfDataVotersYieldsToTheWitnessesOfItsMachine`, `server.TestOnlyACrowdBesideWitnessesLowersItsPriority`.
