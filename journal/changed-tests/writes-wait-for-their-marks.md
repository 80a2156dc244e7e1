# Writes wait for their marks

- The simulator's check `false-mark` required that some process had applied a marked entry. A leader now marks an entry before it applies it. So the check also accepts an entry that is held, of which it requires what it does of an applied one: that three current voters have synced it.
- `slipThrough`, which several rollback scenarios use, empties the holders 20 ms after it kills the group, and not in the same instant. A mark is now nearly always on its way, and one that arrived afterwards rightly latched the group, where the scenarios need the rollback to slip through.
  `TestARolledBackGroupWaitsForTheFixedHoldersThatMayHaveItsMark`, `TestARollCallWaitsForTheLastHolderThoughFourHaveAnswered` and `TestAnUnsignedAnswerOfNoMarkLetsNoRollCallGoOn` wait in the same way before they spoil the holders' disks. No survey has begun by then.
- `TestOpenBugForgedReceiptsLetUnmarkedWritesGoOn` became `TestAForgedReceiptSavesNoWrite`, with the same forgery and two more. It begins once the group has logged that its holders sign.
- `TestOpenBugAGroupDoesNotRestartBesideHoldersThatWereDowngraded` became `TestAGroupSavesWritesAndRestartsBesideHoldersThatWereDowngraded`. All ten holders are downgraded, and they now prove it, as real ones do.
- The third case of `TestOpenBugARollbackThatNoMarkShowsLosesSavedWrites` has a new name and the same steps. It always had one neighbour, which was down.

A second reader checked these by reading. None changes a limit or an assertion, and the 20 ms only let a scenario's own set-up take effect. The downgraded holders' proof is taken for granted in the simulator, and the real one [had a hole](../bugs/no-restart-beside-downgraded-holders.md).

- The audit excused any loss after a rollback "from a moment ago". It now requires a latch, unless the group's log says that its wait had lapsed. A new fault pauses the other group first, and is the one that meets the known issue.
- `TestOnlyAuthenticPayloadsAreDelivered` passes its keys to a function that used to be a method.

A third reader checked those two by reading. The second has the same datagrams and expectations. The audit is stricter than it was, but one lapse excused every later rollback if its leader went before it ended. It now counts only a lapse of the present leader's.
A fourth reader checked that, and found it stricter. The part of the log that can excuse a loss only begins later, and it still ends before the old disks are started. Each leader logs its own lapse, so no true one is missed.
