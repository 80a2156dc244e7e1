# The last long checks of feature level 6

All ran on a real disk, on one machine of 32 cores at load averages of 100 to 500. A model diagnosed the failures. Smaller fixes followed each of these commits.

| check | at | result |
|---|---|---|
| the audit, seed 31052 | `dcde36b3` | passed, with all 52 rules checked |
| the outside check, seed 15621: 2,179,328 calls | `dcde36b3` | **failed,** as below. 123 of 130 promises held |
| the simulator, on fresh seeds from 730000000 | `1f03d86b` | [the first 9,985](fresh-seeds-before-the-last-fixes.md) had five failures |
| mutants, and fleets under the race detector | | not run |

| scenario | promises | cause |
|---|---|---|
| `disks`, `new-addresses` | 4, 20, 34, 36 | the known issue of killed voters that return at new addresses |
| `sites`, `overload` | 94 | [the check's own](the-outside-check-of-sites-and-overload.md) |
| `owners` | 34, 104, 134 | probably [its operator, who ignored `recover`'s advice](../changed-tests/the-checks-operator-follows-advice.md). The record was not kept, and its seed passed twice. Four runs on other seeds met that refusal again and again. Three of three passed once the operator was mended |
