# An idle host in a third zone let a removal uncross the fleet

**Found by** an independent tester (a model). A fleet of two zones had an idle host in a third. `host remove` of a witness's host in west moved a voter to east, though a western host was free, and said "Done". East then had both majorities. It confirmed 20 writes during a cut, and all were lost with it.

**Cause.** The planner counted the zones of all its target hosts, even those with no voter, and kept no crossing if there were three.

**Fix.** [The table of placements](../placement-table.md) made the result safe, but the planner still chose that move, and made up for it with moves of data voters. It now keeps the witness's majority in west, as for [a rebalance](a-rebalance-to-a-third-zone-uncrossed-groups.md). That costs nothing.

**Test.** `TestAHostInAThirdZoneSendsNoWitnessToTheFirst`.
