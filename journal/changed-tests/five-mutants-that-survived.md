# Five mutants that survived

No mutant was changed, and each test keeps its steps and its checks.

- `TestAForgedReceiptSavesNoWrite` forged receipts only for entries that the leader had applied. That was enough while the wait for a mark lapsed, but a held write lies beyond those. It now also forges receipts for a held write, and requires that it stays held.
- In `TestASourceThatGoesBackUnnoticedHasNotSentItsParcel` the freeze itself is now held, so there was no parcel to send. It has two more cases, in which the source has a parcel and no mark: unmarked writes are allowed, or a new leader passes the freeze.
- `TestAGoodTokenGetsTRYAGAINForAsLongAsItsKeyIsHeardAndLacked` and `TestAMadeUpTokenGetsERREvenWhileAnotherKeyIsHeard` did fail with their mutants, but named no check, which `tools/mutants` requires. Their shared message now names one.

A second reader read these three changes. Each only adds steps, cases or words, so each test is at least as strict.
