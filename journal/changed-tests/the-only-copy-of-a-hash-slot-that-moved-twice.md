# The only copy of a hash slot that moved twice

Three tests required that `recover` delete such a copy, which [was the bug](../bugs/recover-deletes-the-only-copy-after-two-moves.md).
- `TestEveryRollbackAcrossTwoMovesKeepsASessionOrListsItsHashSlot` now requires that the session survives in more of its cases.
- `TestRecoverAdvancesToTheLastFinishedMove` recovers the source before the hash slot moves back, and not after. It still requires that a deleted session does not come back from the source's old copy while a later one exists, and now also that there is one owner.
- The test of the command is now `TestRecoverKeepsTheOnlyCopyOfHashSlotsThatMovedTwice`, and requires every session. Another test kept its old checks, for voters at level 3, until [that loss was refused too](the-end-of-a-shrink-and-copies-that-a-recover-gave-up.md).

`TestAParcelThatLingersDoesNotDisplaceALaterOrder` makes its parcel linger by silencing the target's holders, since a source whose own are silent now sends nothing. It requires the same of the same state. A second reader checked this, and agrees.
A second reader checked these. The first and the third are stricter. The old `TestRecoverAdvancesToTheLastFinishedMove` did require that the only copy be deleted, which cannot hold together with the fix.
So one thing that it guaranteed is gone on purpose: a session that was deleted while its hash slot was away can come back, in a plan that says that later writes are lost.
The new test keeps the case in which a later copy exists. The old case is now `TestAnOldCopyOfAHashSlotThatWentThereAndBackIsKept`, with the opposite demand.

`TestAParcelThatLingersDoesNotDisplaceALaterOrder` makes its parcel linger by silencing the target's holders, since a source whose own are silent now sends nothing. It requires the same of the same state.
The random runs no longer excuse a roll call with three unsound slots if it forgets nothing, and their holders may have another key.
A second reader checked both, and found that they only narrow an excuse and add a fault. That commit also changed `TestRecordsOfProgressDoNotHoldUpAReplacement`, which was not listed here. It is stricter:
its disks are slower, its writes follow the leader and go on until the replacement is admitted, and its limit is the same.

In the drill's scene "a move is stuck, and its whole source restarts", the target's three dead voters hold the source's marks. The source must now rejoin unaided once they are back, where it had to do so before. The frozen move still has to survive its roll call, and finish.
A second reader checked this: the faults are the same, and the old scene required the guess.
