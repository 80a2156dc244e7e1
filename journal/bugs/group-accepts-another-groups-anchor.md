# A group accepted another group's anchor

**Found by** the outside review of `6876a3c`.

**How it showed.** The hash slot of group 0's anchor moved to group 1, and was frozen to move on. A stock client that still had the first anchors listed group 1 twice and group 0 never,
with no error. Its acknowledgement of group 0's events discarded group 1's.

**Cause.** Every group that serves just its first range has the digest zero, and group 1 was back at that from the freeze on. Commands for a frozen hash slot are still let in.

**Fix.** The front end answers `STALE` to an anchor with no digest, unless its hash slot was this group's at epoch 0. That holds for queued commands too.

**Cost.** None that we know of. No format changed.

**A second reader** read the change and reran the case that first showed the bug, and found no fault.

**Test.** `frontend.TestAnotherGroupsAnchorIsRefusedWhileItsHashSlotIsFrozenHere`
