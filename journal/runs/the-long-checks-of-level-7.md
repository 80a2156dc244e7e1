# The long checks of feature level 7

All ran on one virtual machine of 32 AMD EPYC cores, at load averages of 100 to 430, while the code was still changing. A model diagnosed the failures.

## Fresh seeds
There were 24,975, between 553,000,000 and 553,080,000, in 29 random scenarios. Of those, 4,950 were of `TestRandom`, 3,300 of `TestRandomWithWitnesses`, and 1,535 had moves. Each took about a processor-second.
Batches that were stopped unfinished are not counted, and those tend to be the slow ones.

| commit | seeds | failures |
|---|--:|--:|
| `44bc7cb0` | 7,000 | 3 |
| `53d0e045` | 3,595 | 0 |
| `16d27c81` | 8,680 | 0 |
| `322fb0e1` | 2,735 | 0 |
| `43f097e1` | 2,965 | 0 |

| seed | test | cause |
|---|---|---|
| 553002171 | `TestRandom`, with a data group | the product: a refused copy was admitted once the process that it copied had been named, seated and killed. That broke promise 3, and lost nothing. Fixed in `17ce9f75` |
| 553002484 | `TestRandomMoves` | the product: [an emptied group latched between a shrink's closes](../bugs/a-group-that-restarts-between-a-shrinks-closes-latches.md), which was then a known issue |
| 553001979 | `TestRandomMovesInTwoSites` | by its timing, the simulated operator. It asked for a plan every 21 s, a voter whose scans took 17 s spent 344 s on its inputs, and so stayed out while the other four served. [Since fixed](../bugs/plans-kept-a-slow-voter-out.md) |

Seeds 902300 to 902600 of `TestRandomWithHeirs` pass at `43f097e1`.

## Mutants
All 783 ran at `44bc7cb0`, most of them [relinked](../relinked-mutants.md). Of 688 that tried that, the linker refused 62, and 154 were in the package under test.
Eleven survived and two did not build. [All are now caught](../changed-tests/scenarios-whose-mutants-survived-the-redesigns.md), each in a run of its own. The whole set has not run since, though every mutant still applies at `43f097e1`.

## The race detector
**Most of this part did not run.** It had two or four cores, on which a fleet with the detector starves.

| package | code | result |
|---|---|---|
| `serve/server` | `44bc7cb0` | one race, reported 106 times: voters in one process wrote a zero to the empty store that they share. A real voter is alone in its process. It passes with `6ccefa2e` |
| `serve/frontend`, `client/clienttest`, `lab/bench/target` | `44bc7cb0` | passed |
| `client` | just before `6ccefa2e` landed, with it | 181 tests passed. One failed on a race in its own script, which is mended, and has not run under the detector since |
| `test/witnesses` | just before `53d0e045` | 13 tests passed in the eight minutes that it had, with no race |
| `test` | the same | under a dozen tests ended, with no race. `TestWritesGoOnWhenEveryVoterMovesAndDNSNeverLearnsOfIt` failed on two cores, where `/readyz` timed out |
| `cmd/muster`, the drills, the other fleets, the tests of capacity and the simulator | | not run |

## The others
| check | result at `44bc7cb0` |
|---|---|
| the scripts of open bugs, on two cores | Two showed their bugs. That of one user's timers could not set up, since a write was refused or unanswered. It was not run again |
| `widen.pml` with four terms | Stopped at 11 million states, with no violation. One, two and three terms have 109, 10,195 and 1,076,362, so four should have about 110 million. That would take 7 GB and 40 minutes or more |
| the outside check | not part of this run |
