# Holders that a resize cannot replace
<!-- topic: the protocol -->

A group's *holders* are the voters of other groups that keep its [marks](marks.md), by which a rollback is noticed.

**The problem.** Holders are computed from `fleet.toml`, and hosts other than the group's own come first. So adding one group on five new hosts
replaced *all* the holders of every other group, before the new voters had started. The trial then rolled a group back, and lost 203 of 203 sessions unnoticed.

| a design | what is wrong with it |
|---|---|
| remember the old holders until the new ones have a mark | the memory would be on the disk that is rolled back |
| ask the holders of every earlier size of the fleet | the sizes are not recorded, so it means all sizes up to the present one; and a host that missed the resize still cannot name the new ones |
| choose only among the fleet's first groups | a shrink and a regrowth changes those too, and an upgrade would change the holders of a fleet that has been resized |
| **keep the five, and add enough voters of the preceding group to make three** | chosen |

A shrink retires the last groups, so the preceding group outlives this one. Group 0 uses group 1, which exists whenever there is anyone to hold a mark. Any two sets of three
among five meet. So two processes share a holder whichever `fleet.toml` each has, even after voters have moved to other hosts, and there is no state and no transition. The five are
chosen as before, so older builds ask holders that have the marks.

It costs up to eight datagrams and syncs for a mark, in place of five. We have not measured that; with five, marks and positions had [1.7% of a voter's CPU](marks.md#what-it-costs).
While a resize's new holders are down, a rollback is noticed only once one of the three answers.
