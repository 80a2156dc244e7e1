# A killed recover's pledge outranked better disks

**Found by** an independent tester of suspected bugs (a model).

**How it showed.** After a move, every record was lost. A recover on old disks was killed after its pledge. On the latest disks, the target then had to delete its sessions, and the source started the hash slot empty.

**Cause.** The pledged order may arrive at any later time, so every later plan obeyed the pledge.

**Fix.** The source is founded with the hash slot frozen, which claims no less than the pledge. That founding voids the old order, and the target's plan waits for it. The target then keeps its sessions, and only confirms the empty parcel.
If only the target has a pledge, the source likewise sends the hash slot again, where it used to take it back.

**What failed.** In `spec/pledge.pml`, replacing the pledge gives two owners, and founding the source without the hash slot gives none.
A ballot in each Create and Take was not built. It changes the witnesses' state machine, and any bid would end every other group's recovery.

**Cost.** It takes a second `recover --all`.

**What remains.** If the source has been founded on its old copy, it may have confirmed writes to that. One side's writes must then go, and no disk says which matter more. The group that serves keeps the hash slot.
The finder proposed a move back if the source has written nothing since. That is unsafe too: reads leave no trace, and the recover's own repair frees the lost sessions' aliases. So this is [a limit, with a proof](../../docs/limits.md#disks-that-turn-up-after-their-loss-was-confirmed).

**Test.** `TestAKilledRecoversPledgeCostsBetterDisksNoSession`. `TestRecoveriesThatRaceGiveEachHashSlotOneOwner` races the new rule.
