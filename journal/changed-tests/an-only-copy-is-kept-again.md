# An only copy is kept again

RecoverDoesNotServeAnOldCopyOfHashSlotsThatLeftAndCameBack required [a needless loss](../bugs/a-rollback-across-two-moves-lost-sessions.md).
It is now `TestRecoverKeepsTheOnlyCopyOfHashSlotsThatLeftAndCameBack`, with the same faults and the same restore. It requires every session where it required some to be gone.

The open bug's test of a restart beside an unformed witness is now `TestARestartWaitsForAConfiguredWitnessThatWasNeverFormed`. The voter's wait is right, and [no grow leads to it any more](../bugs/a-restart-on-kubernetes-waited-for-an-unformed-witness.md).
`TestPodsFollowAResizeFromTheManifests` takes that grow's new steps, and checks what it did.

The census, which the simulator's referee uses too, now counts two parcels for the same owner at the same epoch as one claim. Any other pair is still disputed: `TestOnlyParcelsForOneOwnerAndEpochCountAsOneClaim`.

`TestAWriteThatAFoundingEmptiesIsNotHeld` emptied its hash slot by a rollback across a move there and back. That now keeps the write, so it first has another recover delete the copy, and requires the same verdict.
Its old faults are in `TestAnOlderCopyHoldsOnlyTheWritesFromBeforeItLeft`, which requires that no later write is called held.

A second reader (a model) found the tests of the copy stricter, and those of the grow and of the emptied write as strict. The census is more lenient, but only for two parcels that lead to one owner.
This entry had left out that the open bug's test of a group that was named as dead now requires what it used to expose, as `TestAGroupThatWasNamedAsDeadYieldsTheHashSlotsThatAnotherHasServed`.
**That is no fix:** the loss is the same, and is now [argued to be unavoidable](../../docs/limits.md#disks-that-turn-up-after-their-loss-was-confirmed). The reader found the argument sound once the other group has served.
