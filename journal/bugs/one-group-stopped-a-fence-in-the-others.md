# One group that was down stopped a fence in the others

**Found by** an independent tester of the Go client (a model).

**How it showed.** After a move between two groups, and with a third down, a quiet client's `FenceOwner` and `TakeOver` did nothing anywhere, however often they were called.

**Cause.** The map was fetched again only when every anchor's call had ended, and the group that was down used up the context.

**Fix.** It is fetched at the first `STALE`, and new anchors start beside those still running.

**Cost.** None.

**Test.** `client.TestAGroupThatIsDownHoldsUpNoOtherGroupsNewAnchor`.
