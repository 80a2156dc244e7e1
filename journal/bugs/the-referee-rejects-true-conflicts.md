# The simulator called two true reports of a conflict between moves false

**How it showed.** Seeds 89204207 and 89211303 of `TestRandomMoves` failed at `b96d5b2`, because a voter said that an order contradicted what it knew. In both the voter was right, and changed nothing.

**Found by** the simulator's random runs.

**Causes and fixes.** Both were mistakes of the simulator.

| seed | cause | fix |
|---|---|---|
| 89204207 | A target had been recovered beside its silent source, and lacked the hash slots. The source's `recover` then recorded the move as finished, and a simulated command that had begun before it ordered them on. A real command holds the folder's lock from its rebuild to its last order, so it would have found the target out of line | After a `recover` has merged the record, a simulated operator orders no new move until it has rebuilt that. The check is unchanged |
| 89211303 | A plan counted on a parcel, and so told its target only that the source had those epochs. A late copy then came of an order, long finished, that moved one of the hash slots on from that target. The check allowed this only for an order that was unfinished at the plan | It also allows it for exactly the earlier orders that the record contradicts, as their source was given it, if the source's map still contradicts the order when that is committed, and the order changes nothing |

Runs with more silent groups then showed a twin of the second. A plan that goes on from an old copy gives its group the epoch before the latest, which a finished order had given to another. The same rule covers a late copy of that order.

**Cost.** Only the simulator has changed.

**Tests.** `sim.TestNoCommandMovesHashSlotsByARecordThatARecoverHasChanged`, `sim.TestALateOrderChangesNothingInAGroupThatAPlanHasBypassed` and `sim.TestALateOrderChangesNothingOnceAnOldCopyHasTakenItsEpoch`. Each fails in the same words without its fix.
