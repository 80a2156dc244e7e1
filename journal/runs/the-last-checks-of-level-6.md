# The last long checks of feature level 6

All ran on a real disk, on one machine of 32 cores at load averages of 100 to 500. A model diagnosed the failures. `37241a42` has the last product code, and its runs had a calmer machine.

| check | at | result |
|---|---|---|
| the audit, seed 31052 | `dcde36b3` | passed, with all 52 rules checked |
| the outside check, seed 15621: 2,179,328 calls | `dcde36b3` | **failed,** as below. 123 of 130 promises held |
| the simulator, on fresh seeds from 730000000 | `1f03d86b` | [the first 9,985](fresh-seeds-before-the-last-fixes.md) had five failures |
| the simulator, on 10,383 seeds from 740000000 | `37241a42` | ten failures, as below |
| the scripts of open bugs | `37241a42` | ten of eleven showed their bugs. That of one user's timers saw 13.9 against 5.0 ms, which is under its threshold |
| mutants, and fleets under the race detector | | not run |

| scenario | promises | cause |
|---|---|---|
| `disks`, `new-addresses` | 4, 20, 34, 36 | the known issue of killed voters that return at new addresses |
| `sites`, `overload` | 94 | [the check's own](the-outside-check-of-sites-and-overload.md) |
| `owners` | 34, 104, 134 | probably [its operator, who ignored `recover`'s advice](../changed-tests/the-checks-operator-follows-advice.md). The record was not kept, and its seed passed twice. Four runs on other seeds met that refusal again and again. Three of three passed once the operator was mended |

| seed | test | cause |
|---|---|---|
| 740008152 | `TestRandom`, with a data group | the product: four processes shared one slow disk of the only three usable ones, and 46 roll calls replaced each other's eras |
| 740003809, 740007610 | `TestRandomMoves` | known issues: an emptied group latched, and a refused copy only waited |
| 740001727 | `TestRandomWithWitnesses` | the referee: a copy that reached only two voters rightly waited |
| 740007770, 740007972 | `TestRandomRollbacksOfWitnesses` | the simulated operator, whose surveys were refused as busy |
| 740003869 | `TestRandomSearchesDuringMoves` | the referee: `keptCalls` drops the version of a handover that survived a lossy `recover` |
| 740007332 | `TestRandomWithWitnesses` | a known issue: a lossy `recover` applied a refused write |
| 740006231 | `TestRandomWithWitnesses` | the simulated operator, who named a live witness as dead |
| 740007872 | `TestRandomRollbacksOfWitnesses` | the product: `Plan.LosesNothing` accepted a stale log that fitted rolled-back witnesses, though four disks had a later era. Treating diverged logs as a loss is untried |

## Seed 740008152, tried again at level 8
It now passes, but any change sends a seed down another path. So a script restarted three voters, of which one shared a slow disk with three more processes. It had seven kinds of slowness, two seeds each, and no load.
Each run elected a leader, after 80 s to eight minutes. That shows neither the bug nor a fix, so it stayed a known issue with no test. [A later seed](../bugs/a-second-process-on-a-slow-disk-ends-every-leader.md) had the same symptoms, and showed a cause.
