# A move of tagged sessions overfilled its target

**Found by** an independent tester of resizes (a model).

**How it showed.** A hash slot of 61 MiB was put at 7.8, and its target then answered `OOM`.

**Cause.** A hash slot's size left out the index of its tags.

**Fix.** It counts them, by the formula that a restore uses. Remembered replies and timers are still spread evenly.

**Cost.** Counting parses each session.

**Test.** `TestAHashSlotsSizeCountsItsTags`.
