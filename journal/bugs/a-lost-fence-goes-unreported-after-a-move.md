# A lost `FenceOwner` went unreported after a move

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** After a lossy recovery and a move, the client read sessions with their old owner, and got no `ErrLost`.

**Cause.** The fence's position was kept only for its anchor's hash slot.

**Fix.** It is kept for all of the group's.

**What failed.** At first a step whose reply was lost still counted only for the anchor's, since a hash slot may have been frozen before its repeat. A tester of the fix (a model) paused the leader during a `FenceOwner`, and read 23 of 60 sessions with their old owner.
Such a step is now followed by a write that changes nothing, under a new ID. If the group accepts the anchor for that, no hash slot has left, and its position counts for all. If not, the fence is made again under the new anchors. `UnfenceOwner` had the same mistake.

**Cost.** After a new era or a move, the client asks about each of those hash slots. A step whose reply was lost takes one more round.

**Test.** `TestAFenceIsKeptForEveryHashSlotOfItsAnchor`, `TestAFenceWhoseReplyWasLostIsReportedLostAfterAMove`.
