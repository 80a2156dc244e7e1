# What is left of the known failures of release 7
<!-- topic: finding what is wrong -->

We listed every failure that release 7's manual and journal admitted, and compared that with the present tree. Most are fixed, or are in [the known issues](../docs/known-issues.md), [the limits](../docs/limits.md) or [SECURITY.md](../SECURITY.md).
These are the rest, in whole or in part. This comes from reading the changelog, the manual and the journal: no failure was run again. None has a test that is expected to fail.

| what is left | what it needs |
|---|---|
| **Losses and wrong answers** | |
| A late founding, or a group that has lost all its records while its parcel travels, [may give a hash slot two owners](ownership.md) | A model or a scenario. It comes only from reading |
| On one overloaded core, a dead Nudsf callback [cost a sound one over a third of its notices](bugs/a-failing-callback-slowed-a-sound-one.md) | A run with a control. The changelog calls it fixed |
| Three live fast clocks, or a leader's fast monotonic clock, end sessions early. [Outages make expiry late](../docs/evidence/promises.md) | An entry in the limits. |
| [A false word](../docs/concepts/safety.md) to `recover --not-restored` or `migrate` loses writes. So does losing a zone that was allowed three voters, which `status` does not judge while a pod is down | Entries in the limits, and that verdict |
| `muster up` in a copy of the folder from before the forming [starts an empty fleet](bugs/form-over-a-formed-fleet.md), if all else is lost | A sentence in the limit on `form` |
| A salvage [revives what was deleted or unbarred](../docs/operate/salvage.md), and a lossy `recover` can lose a fence. A backup has each group at its own instant. Stock clients are told of no loss | Entries in the limits |
| Events are dropped beyond their buffers, with `missed` set. `ONLY` misses a plain tag. The proxy's `DEL` over several hash slots is not atomic, and a redirect stops only its own hash slot's commands | Nothing: the reference defines them so |
| **Outages** | |
| An emptied group [latches between a shrink's two closes](bugs/a-group-that-restarts-between-a-shrinks-closes-latches.md). Growing into one whose record missed a shrink takes `recover` | Known issues with tests, or fixes |
| A group that is down when a record is lost needs `recover`. A move cannot be cancelled. A lost `authority.pem` ends the fleet when its certificates expire. A group that is down can hold up all Nudsf notices | Proofs for the limits, or known issues |
| Two operators who begin a new authority with `--offline` [split the fleet's files](bundle.md) | A command that joins them |
| A slot that an heir holds [has no further heir](heirs.md), and a mount point cannot be moved aside | A known issue with a test |
| With their defaults, stock libraries [stay with a frozen leader](../docs/start/redis-libraries.md) | A line among the faults of other programs |
| A pipeline of over 100 MiB whose replies are not read is cut | An entry in the limits |
| On starved cores, the outside check [saw clients shut out, and calls outlast their contexts](runs/threads-and-diffs.md) | A run that shows whether starvation was the cause |
| Failovers of a large or often frozen leader [miss their aims](../docs/evidence/benchmarks.md). With hundreds of groups, listings can wait for a whole resize, and a route can need IP fragments | Lines in the known issues, and a run of the last |
| Users' certificates never expire, and voters [log no failed handshake](audit-lines.md) | Lines in SECURITY.md |
| **Gaps in the evidence** | |
| Never run: heirs with 40 groups, a restart with 4.5 million labels, 100 power cuts of two zones, and the outside check on slow links | Those runs |
| The last whole outside check was before release 6. Release 7 had a quarter of its seeds, its mutants ran on an early build, and the race detector hardly ran on real fleets. `widen.pml` is unchecked with four terms | Each, on the final build |
| After a lossy `recover` the simulator's referee [checks less](../docs/evidence/simulator.md). The outside check has a tenth of its former load | Stricter checks |
| One alarm of the outside check was [blamed on the test](changed-tests/the-group-that-is-rolled-back-has-a-counter.md) without its disks | The disks, if it recurs |
| CI [misses its aim](ci-lanes.md) of 900 s. Two tests need rounds of under a second, and the hostile tests skip themselves on a busy machine | Tests with no bound on time |
