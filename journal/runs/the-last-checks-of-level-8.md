# The last checks of level 8

All but the timings ran on one machine of 32 cores, side by side. The product's last change is `f66cea77`. Models diagnosed the failures. [The testers](the-last-testers-of-level-8.md) have a page of their own.

## The outside check
At `f66cea77`, with seed 77219 and no `-ease`, all 98 scenarios ran, with 13.8 million calls. The cores were always full, and the data was in memory. The judge was tested with forgeries on twelve of the records.

| scenario | result |
|---|---|
| `witness-third-restarts` | broke promise 4, by its known issue |
| `overlaps-clocks` | [`PTTL` read short](../bugs/pttl-reads-short-under-a-fast-leader.md), twice in 12,346 checks |
| `proxy` | no breach, but [a forgery was none either](../changed-tests/a-forged-owner-that-a-move-explained.md) |
| the others | held. Among them are both pauses of 40 s, both drains with racing copies, and `pods` and `machines`, which had starved in [the rehearsal](a-rehearsal-of-the-outside-check.md) |

A tester's own recorder [raised further alarms](alarms-of-the-last-storms.md) on that build.

## Seeds
Each search gave all 29 random scenarios an equal share. From `a5ea2733` to `f66cea77` nothing changed in the protocol, the store or the timers.

| commit | first seed | seeds | failures |
|---|--:|--:|---|
| `7f459d6c` | 910000000 | 8,700 | [two](../changed-tests/twelve-survivors-and-two-false-alarms.md), both mended |
| `87f8829a` | 920000000 | 6,950 | none |
| `a5ea2733` | 930000000 | 20,300 | the three below, which were mended later |
| `0aaa616b`, which mends them | 940000000 | 5,800 | none |

- **930009490 of `TestRandomEnrolment`, `no-receipt`.** [The referee was wrong](../changed-tests/a-refusal-from-before-the-first-record.md).
- **930004926 of `TestRandomInTwoSites`, `liveness`.** A `recover` [never heard a refused copy on a slow disk](../bugs/a-recover-never-heard-a-slow-refused-copy.md).
- **930013401 of `TestRandomMoves`, `liveness`.** Overlapping commands [took away each other's salvaged sessions](../bugs/a-repeat-of-a-recover-undid-its-salvage.md).

## Mutants
All 884 ran at `7f459d6c`, and twelve survived. [Each is now caught](../changed-tests/twelve-survivors-and-two-false-alarms.md), in a run of its own. The whole set has not run since.

## The race detector
Real fleets ran under it at `41a260ae`, at load averages of 400. It reported no race in the client's 204 tests, nor in the parts of `test`, `test/sites` and `cmd/muster` that ran before they were stopped.
Eight tests failed. Six ran out of time or of a quorum, one counted too many writes to a socket, and in one two libraries failed a call in a move. They were not shown to be the load's doing, though each passes without the detector.

## Release 7's scripts
Of 111 scripts, 98 passed at `a5ea2733`, and 102 of their controls at `0425ca7e`. The copies ran at `f66cea77`, as did the twelve scripts of limits and scale, without their controls. Eleven of those pass, and that of TLS clients shows its known issue.

| script | result |
|---|---|
| a witness's disk that root has filled | it shows, and is a known issue |
| two slow clocks; a scan of groups one by one | they show, and are limits. So does the first one's control |
| four that run release 6 beside this build | cannot set up, since that is refused. They pass with release 7 in its place, and two so lose their trigger. One control then fails, since a fleet in mid-upgrade refuses any backup of level 8 |
| a deleted pool's ready values, a salvage, an overwritten log file, and a write with its own ID | their adapted copies pass, each with a second reading |
| clones in a take-over | it passes by a refusal, and its control cannot set up. Both pass as a copy that plans again |
| a timed-out write; witnesses of five slots in two zones | each could not set up once, and passed in every other run |

In that last one `site lose` gave up after 40 s, since a stand-in that held its slot was not ready. Its logs were not kept, and 48 more runs of that step did not show it.

The log file's copy writes on until each voter has three finished files, since checkpoints are now staggered. It also truncates the file before the fault, since `cp` could otherwise hang in ext4. It still shows the bug on release 7.

## Speed
These ran on a machine of their own, in turn. Each cell has the write p99 in ms, and in brackets the cores that the host took, if over a tenth.

| row | `7f459d6c` | `f66cea77` |
|---|---|---|
| `peak`, for 5 s | 28, 32, 15.3 | 709 (0.3), 26, 14.5 |
| `carrier --sessions 50000`, for 10 s | 347,329 failed (5.9), 453,919 failed (7.9), 44 | 970,834 failed (6.9), 4,293 (6.5), 34 |
| gaps after a kill | 25, 21, 19 | 24, 15, 24 |
| `idle` | | 6.0, 6.8, 6.7 |
| `zones` | | 16.6, 20.5 (0.8), 17.9 |
| `half` | | 19.3, 40 (2.0), 18.9 |
| `half --values json --clients 200` | | 49 (2.2), 508 (8.9), 24 |

So the last fixes show no cost, though the host's noise could hide one. In turn with release 7, `zones` had 16.5, 17.5 and 15.9, for its 16.3, 15.5 and 14.9. Release 7 had once had 13.2 to 14.5, on another day.
