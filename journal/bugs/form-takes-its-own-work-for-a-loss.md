# `form` takes its own work for a loss

**Found by** stalling every sync for 1.5 s in each 23, under `TestAScriptNeedsOneMoreLine`. Any test that boots a fleet could have met it.

**How it showed.** On a new fleet `muster form` failed with "it was formed, and now all five of its disks are empty", and advised `recover`.

**Cause.** A voter whose loop is busy for 250 ms repeats its last status, which here was from before the founding. The founding was on record by then, and "on record, and unformed" is how an emptied group looks.
The same could happen with no stall, if a group was founded between a look at it and the reading of the record.

**Fix.** `form` gives up only after two such reports in a row, in which no voter of the group is stalled.

**Cost.** One more look before a true refusal. `status` can still say so for a moment, beside its line about the stall. Changing the group's health instead would have let `recover --all` pass over a truly emptied group.

**Test.** `TestFormTakesNoGroupThatItIsFormingForAnEmptiedOne`.
