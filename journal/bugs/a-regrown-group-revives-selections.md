# A regrown group revived old selections and fences

**Found by** an independent tester of resizes (a model).

**How it showed.** After a rebalance, a shrink and a grow, 98 of 200 writes made no event, and an owner that had been unfenced got `FENCED`.

**Cause.** The grow founded the group on a directory from before the shrink. `Adopt` removed its sessions, and only the drop of a last parcel removed consumers and fences.

**Fix.** Both call `forgetConsumersIfEmptied`.

**Test.** `session.TestAGroupThatIsFoundedWithNoHashSlotForgetsItsConsumersAndFences`.
