# A recover took hash slots from a group that could still serve

**Found by** arguing why [pledges](two-recoveries-at-once-share-a-hash-slot.md) are right, and then by a scenario.

**How it showed.** All records are lost, and group 0 is recovered alone, on disks from before a move to group 1. A witness is then lost again, and group 1 is recovered before group 0 has replaced that record. Both served the hash slot.

**Cause.** A log yields only to a whole set of records, since a lone record may be stale. That assumed that the lone record's group would need a recover too, and would yield then. But a group that is alive mends its set by itself.

**Fix.** With its pledges, a command takes each lone record of another group that shows any of its hash slots. That group then gets no receipts, and yields when it is recovered.
If the record has changed since the census, the command takes another census. A plan that sees such a group serving is refused, so only one that is out of sight is stopped.

**Not chosen.** Yielding to every lone record. One that was dropped before a move would then undo that move, and lose its sessions.

**Test.** `TestARecoveryTakesNoHashSlotFromAGroupThatCanStillServeOnOneRecord`.
