# The audit upgrades from the last release

No voter may run below feature level 4 any longer, so the automatic and manual fleets begin at that level, and not at level 1. The steps of the upgrade and its rollback are the same.

| change | verdict |
|---|---|
| "A new command waits for five upgrades" was judged by transactions and `ONCE`, which level 4 has. Now `upgrade --finish` must fail, and an undated ID must work, at four points beside an old voter. Afterwards the first must work and the second must fail | The same rule for the new level. It is tried at those points, where it was tried throughout |
| Both groups end their upgrade before the first shuffled fault, since the last step is the whole fleet's | **A little more lenient:** the slower group's upgrade no longer overlaps the other's first fault |
| Expiries and heirs of aliases run during the upgrade too | Stricter |
| The operator never gives `--allow-wrong-aliases`. A restore that is undecided or delayed is a breach in every fleet. An old voter no longer excuses `ErrUnknown`, or an unknown command | Stricter: four excuses are gone |

**A second reader** confirmed the rest, and undid the lenient row. A group again begins its faults as soon as it is upgraded, and the slower one finishes the fleet's upgrade between two of those.
