# The seeds of the last mends

Two searches followed [the last checks of level 8](the-last-checks-of-level-8.md#seeds). Each gave all 29 random scenarios an equal share. Models diagnosed the failures.

| commit | first seed | seeds | failures |
|---|--:|--:|---|
| `b2716a8a` | 950000000 | 8,700 | none |
| `3beb3fe1` | 960000000 | 8,400 | the four below |

- **960003801 of `TestRandomBesideAZoneThatWasGivenUp`, `liveness`.** A clone made a witness that was given up seem to hear the first zone. The group made a record there, so [the witness latched as forked](../bugs/a-clone-in-a-given-up-zone-latches-a-witness.md). No old data was served, and the write was there after a `recover` of that witness.
- **960001914 of `TestRandomSearches`, `liveness`.** The group had three usable disks, and three processes shared the slow one. [Each leader and each era was soon ended](../bugs/a-second-process-on-a-slow-disk-ends-every-leader.md).
- **960007620 (`two-owners`) and 960003977 (`liveness`) of `TestRandomMoves`.** [The simulator is wrong about both](two-alarms-of-random-moves.md), and is unchanged. In the first, a confirmed lossy `recover` undid a move of which every trace had been destroyed.

The first two are faults of the product, and each is now a known issue with a scenario that is expected to fail. The referee and the workloads were right, and are unchanged.
`0aaa616b` brought in neither: at its parent, each seed fails at the same instant, after the same number of steps.
