# The audit's own changes

A second auditor, who wrote none of it, read every change to the existing files of `tools/audit` from `47451f2` to `13e50c6`.

| change | verdict |
|---|---|
| a default rate of 10,000 (`b212d1c`) | **Eased**, and 15,000 again since `15b47ff`. But the runs up to `6814f40` were made at `-rate 6000`. |
| one lister for the fleet, pausing 40 ms between pages instead of 100 | **Eased.** It listed the groups in turn, so about half of the failovers met no cursor. It now pages through all groups side by side, and pauses 100 ms. |
| one reader of events for the fleet | **Eased.** While one group was down it read nothing from the other, and so could have missed an early event. Each group has its own again, except in the fleet that resizes. |
| ten more kinds of shuffled fault, in the same 160 s | No check is looser, but a run deals each old fault less often, and one run on a busy machine does not get through the deck. `-only` can deal the rest. |
| seeds of `3*seed+i` instead of `2*seed+i` | As strict. Three fleets need three seeds, and the longer deck had changed every old schedule anyway. |
| 500 of the 2,000 sessions are written only by the Go client | As strict. They are checked and read back like the others, and the same pipelines now contend for fewer keys. 375 can expire instead of 500. |
| overload | As strict. The followers stall four times instead of once, and the flood lasts 1.8 s instead of 1.5. Order is checked on the four connections that are promised it, and the other four bring shedding back. |
| the fork pauses the other group, and lasts 8 s instead of 6 | Stricter. The 8 s is how long two eras may serve, and no deadline. A missing latch now fails the run, where it used to be only printed. |
| the counters of "files seen" are gone | As strict, since nothing was judged by them. The counts of spoiled reply segments remain, but a report no longer shows that snapshots were taken. |
| the fleet that resizes has no closing faults, and may end with three groups (`6814f40`) | As strict as `47451f2`, whose two fleets still have all eight in each group. Damaged reply segments during a move are therefore not covered. |
| a run ends when a group first stays down (`29b716c`) | As strict. The wait is still a minute, it counts as a breach, and the record so far is still checked. |
| operations after `endOfRecord` are left out; a listing may repeat a session | As strict. The record used to end at the same point, and the repeats are allowed only while resizing, as documented. |

The same auditor wrote the two repairs. Someone else read them later, as the next section says.
