# A grow spares less, and a repair takes more

A reader (a model) that wrote neither change compared each test with what it replaced.

**`TestAResizeMovesALargeHashSlotOnlyIfItMust`** got 1,000 MiB of ordinary data beside its large hash slots in `fbbf34f3`, with the same assertions.
It is **weaker, as the product is**: without that data, only one of a group's two large hash slots is now spared. That is the price of [a fix](../bugs/a-resize-stops-a-large-pool.md), and the known issues say so, so it hides no fault.

**`TestARepairTakesFromAReturnedSessionAnAddressThatHasPassedToAnotherPool`** got two more pools in `e892a00f`. It is stricter.
Each old alias must still end where it did, and the lists must still be exact. They are now sorted first, and each had only one alias before.
