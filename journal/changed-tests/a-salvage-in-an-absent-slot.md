# A salvage in an absent slot

`TestRandom` failed for seed 26 with a data group, once a change to notes had moved every seed: a process that had said that it was refused later took part, with no order.

The referee was wrong. A voter's directory was swapped under it, and a second process that started there was refused for foreign storage. The voter then wrote its own log and seal there from memory, was seated again, and was killed.
The second process succeeded it, on what was by then the slot's current storage.

The referee already allows just that (`besideSalvage`). But it looked for that voter in the roster, and here the voter's disk was so slow that an era had been founded without its slot.
For an absent slot it now takes the key whose seal the slot has kept, as its other rules do. That process must still be alive in the same directory, which must have been changed under it. No seed, limit or workload has changed.

**Second reader: as strict.** The excuse still needs that process to have taken a new key since, and the check of storage that was refused for good is unchanged.
