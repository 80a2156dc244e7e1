# Five random runs of the simulator fail, for reasons that are not known (open)

**How it showed.** Five of the 12,000 fresh seeds from 89200001 failed at `3305dc2`. None failed a check of lost writes or stale reads, but each run stopped at its failure. The table has those that are left.

| seed | scenario | what the referee saw |
|---|---|---|
| 89200661 | `TestRandomWithTightLimits` | The group did not recover beside a disk that hangs |
| 89210366 | `TestRandomMoves` | A process took part on storage that had been refused, and no operator had named it |

**Cause.** It is not known. Earlier failures of these kinds were partly bugs of the voters, and partly mistakes of the referee.

**What was tried.** Nothing yet. `make replay SEED=89210366 SCENARIO=TestRandomMoves` narrates one.

**Cost.** Nothing was changed.

**Test.** `sim.TestOpenBugFiveRandomRunsFailForUnknownReasons`.
