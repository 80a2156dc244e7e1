# What is left of the known failures of release 7
<!-- topic: finding what is wrong -->

We listed every failure that release 7's manual and journal admitted, and compared that with the present tree. Most are fixed, or are in [the known issues](../docs/known-issues.md), [the limits](../docs/limits.md) or [SECURITY.md](../SECURITY.md).
These are the rest. That first pass came from reading, and no failure was run again.

A second pass [fixed one](bugs/writes-outran-the-feed-of-notices.md) in part, and found that a grow into a group whose record had missed a shrink [was fixed already](bugs/an-unfinished-shrink-holds-up-a-grow.md).
It gave some twenty others an entry in the known issues, and a test that is expected to fail. It built no fix for those: most need a new rule or command, and of nine that were thought to be limits, [parts of four are](proofs-that-were-read-again.md).
Several of those tests show only the cause, and most run only in the simulator. What follows has no such test.

| what is left | what it needs |
|---|---|
| **Losses and wrong answers** | |
| Events are dropped beyond their buffers, with `missed` set. `ONLY` misses a plain tag. The proxy's `DEL` over several hash slots is not atomic, and a redirect stops only its own hash slot's commands | Nothing: the reference defines them so. They have no proof, and are not counted as bugs |
| **Outages** | |
| On starved cores, the outside check [saw clients shut out, and calls outlast their contexts](runs/threads-and-diffs.md). The known issues have it among the unexplained stalls | A run that shows whether starvation was the cause |
| Failovers of a large or often frozen leader [miss their aims](../docs/evidence/benchmarks.md). The known issues have it among the measurements | A fix. A test would have to time it |
| A route that needs IP fragments has a test of its size | A run on a network that drops them |
| **Gaps in the evidence** | |
| Never run: heirs with 40 groups, a restart with 4.5 million labels, 100 power cuts of two zones, and the outside check on slow links | Those runs |
| [Level 8's last checks](runs/the-last-checks-of-level-8.md) had a fraction of a whole search of seeds, its mutants ran on an earlier build, and the race detector ran on only some real fleets. `widen.pml` is unchecked with four terms | Each, on the final build |
| After a lossy `recover` the simulator's referee [checks less](../docs/evidence/simulator.md). The outside check has a tenth of its former load | Stricter checks |
| One alarm of the outside check was [blamed on the test](changed-tests/the-group-that-is-rolled-back-has-a-counter.md) without its disks | The disks, if it recurs |
| CI [misses its aim](ci-lanes.md) of 900 s. Two tests need rounds of under a second, and the hostile tests skip themselves on a busy machine | Tests with no bound on time |
