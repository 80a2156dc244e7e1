# An unfinished shrink holds up a grow (open)

**Found by** seed 200043930 of `TestRandomMovesWithEvents` at `737668c3`.

**How it shows.** A group that a shrink has emptied latches, and says that a witness has lost its record. In a script, a later grow then waits until that group is recovered. Nothing is lost, since it has no hash slot.

**Cause.** The shrink closed one record. The group's leader dropped that, made a new one, and noted it. The shrink then closed the other before that had listed the new one, and stopped.
So the era is fenced, and yet the group has an open record with a later base than any closed one. It counts as neither retired nor whole.

**Not fixed,** since it was found after the last checks had begun. A leader might decline to replace a closed record while a bar empties its group. That has not been tried.

**Test.** `TestOpenBugAShrinkThatStopsWhileItsGroupReplacesAClosedRecordHoldsUpAGrow`, which also checks the remedy.
