# The near witness
<!-- topic: speed -->

**Chosen:** in every fleet with zones, a leader sends its notes to the witness that is led from its own zone. `init` numbers the groups so that each has such a witness.

A commit crosses between zones once, and so does a witness's. A note to a leader in another zone crosses twice. Only fleets with homes used to avoid that.
With zones 2 ms apart and 100 writes a second, three runs in turn had medians of 4.8, 4.4 and 4.4 ms with the near witness, and 8.6, 6.7 and 6.9 with the far one. Of 120 groups in three zones, 58 preferred a near witness and 88 had one.

| way to give every group one | outcome |
|---|---|
| rank a group's slots by its witnesses' zones | Not built. Old and new builds would hand the lead back and forth during an upgrade, and hosts would no longer lead equal shares |
| give a group the pair that suits it | Not built. Every record would have to move |
| **renumber the groups at `init`** | All 120 have one, and no witness has over 60% of its pair's notes. Each group keeps its hosts and their order |

What remains: one pair is led from two zones, so in a small fleet the third zone's groups still cross twice. So may groups that `resize` adds, and those of an existing fleet.
Two pairs in three zones split their notes 2 to 1. The choice goes by who should lead a witness, and not by who does.
