# A lost `FenceOwner` went unreported after a move

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** After a lossy recovery and a move, the client read sessions with their old owner, and got no `ErrLost`.

**Cause.** The fence's position was kept only for its anchor's hash slot.

**Fix.** It is kept for all of the group's.

**Cost.** After a new era or a move, the client asks about each of those hash slots. A step whose reply was lost still counts only for the anchor's, since a hash slot may have been frozen before its repeat.

**Test.** `TestAFenceIsKeptForEveryHashSlotOfItsAnchor`.
