# A review of the changes since `2d2e0b2`

A reviewer who wrote none of the code read every change to a test, a checker, a model or a mutant that `2d2e0b2` had, up to `b9d9225`.

| eased without need | how | now |
|---|---|---|
| the simulator's `conflict` | It was off in every run with a copied or lost folder, and for every destroyed group. | It is off only if another order has one of the hash slots at the same epoch, or if the group was destroyed *and* a folder was astray. Of 130 excused answers in 400 seeds, 129 were of the first kind. 1,000 seeds pass. |
| the client that gives a write up | A write that is given up is no longer open, so "every write is answered" could pass though one never would be. | It then sends another write to that key, which must be answered. |
| the busy leader's failovers | The limit followed `Timing.Suspect`, so a raised default would have passed. The third failover had no limit, so the wait could grow fourfold at once. | The limit names 140 ms, and the third may take twice that. The older lower limit of the fourth does not hold for every seed (7 and 21 miss it), and is unchanged. |
| `spec`'s bounds for a move | Three moves with a disaster had gone to `-large`, though they take 6 s. | They always run. |
| the sweeper's grace, and the byte that holds a busy leader's turn | Both tests were deleted, though their code remains. Neither was listed here. | Both are back. |
| the limiter's honest clients | They could now be kept waiting, unnoticed. | No time may pass. |

| weaker, on purpose | why |
|---|---|
| the stall of the whole machine, and the 140 ms; five mutants of the adaptive waits | Their rules were deleted. One of the five, the busy leader's promise of a message, was not listed here. |
| the empty parcel, with two mutants and one of `spec`; the refusals of a stale folder; `spec`'s mutant of the folder's lock | The record of moves is now a cache. `emptied-in-silence` and `the_fleet_can_be_mended` are new, and no disaster excuses them. |
| no late parcel from a destroyed group, and no plan with a silent group, once a folder is astray | Both are stated limits, and mutants of `spec` show that they are real. Runs with one folder have neither allowance. |
| `spec` no longer has three groups with two moves and two disasters | The model has grown, and with one disaster that is already 5 million states. Only the simulator covers it now. |

These are as strict: `test/hostile` (the same lone attacks, limits and checks of replies); the holders (the five that are spread have the same assertions, and the others have a new one);
the alerts (a vanished group is now tried on a real fleet); rotations, users and resizes with the bundle; the comparison with Redis; and the load's `--plain`.
