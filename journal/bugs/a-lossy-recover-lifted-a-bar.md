# A lossy `recover` lifted a bar that intact groups still had

**Found by** the second reader (a model) of [a proof](../proofs-that-were-read-again.md#what-a-loss-takes-back) that no fix was possible.

**How it showed.** An owner was barred in two groups, and one went back to older disks. After `recover`, the owner could create sessions in that group for good.

**Cause.** A bar is a write, and was lost with the others. Nothing asked the groups that still had it.

**Fix.** The repair of aliases, which follows every lossy `recover` and is resumed if it stops, begins by copying bars from the groups that have lost nothing to those that await it.
It uses `OWNER.FENCES` and `OWNER.FENCE`, so nothing new is sent or stored. Each bar keeps its prefix and its remaining time.
Barring every listed owner in every group would have been shorter, but would spread a bar that had been lifted and has come back.

**Cost.** One listing in each group, and one write for each lost bar. A bar that was set in only one group on purpose now spreads to a recovered one, as it does in a move or a restore.
If the recovered group has no room for a bar, `recover` warns and goes on, so that its aliases do not stay closed.

**Test.** `TestALossyRecoverTakesTheBarsOfAnIntactGroup`, on real processes.

## What remains

- The group serves before the repair begins. That is a moment as a rule, but lasts for as long as another group is down. To close the gap, the order of recovery must carry the bars, or the group must refuse owners' writes until the repair. Either changes what replicas apply, and neither was built.
- With no intact group, as after a `restore`, there is nothing to copy. The records would have to list the bars. `TestOpenBugALossyRecoverUndoesABar` shows that.
- By reading, an `OWNER.UNFENCE` that ends between the listing and the copy is undone in the recovered group. A bar has no version by which the copy could tell.
- A bar does not name its successors, so sessions that have come back stay with the barred owner until it is barred again with them.
