# One hot hash slot made a shrink crawl

**Found by** the audit's hosted fleet, in seed 9401, on two crowded cores.

**How it showed.** A shrink of 7 MiB did not end in three minutes. Its last 65 hash slots took 52 s, with one order each.

**Cause.** An order's size came from the mean of the hash slots that were left. One of the last held 3.8 MiB, so the mean rose as the empty ones went. [An earlier fix](orders-shrank-as-a-group-was-emptied.md) had removed another cause of the same symptom.

**Fix.** An order takes hash slots until their own sizes add up to about 128 KiB. So a hot one also moves alone.

**Test.** `TestOneHotHashSlotDoesNotShrinkTheOrdersForTheOthers`. Without the fix it takes 395 orders, where it allows 54.
