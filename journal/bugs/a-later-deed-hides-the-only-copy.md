# After one rolled-back move has been made again, `recover` deletes the only copy of other hash slots

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader shrank a fleet of real voters from three groups to two and then to one, and rolled every disk back. `status` advised `move --finish`, which made two moves again.
The plan for the retired group then listed its remaining sessions as "Deleted", though no other group had them. Before that `move --finish`, they would have been kept.

**Cause.** A copy counts only if an operator gave the group that epoch. The command merged all the group's deeds into one map, in which the highest epoch wins.
A source that freezes a move keeps the target's deed, and that lists the later epochs of everything else that the target owns. So the source's own, earlier epochs no longer seemed proven.
A move that had been rolled back by one step was hidden in the same way, if the record did not yet have it as unfinished.

**Fix.** Each deed, and the fleet's first map, proves a copy on its own.

**Cost.** None.

**Test.** `TestAnOldCopyIsKeptThoughAnotherMoveHasBeenMadeAgain`, both of whose cases fail without the fix. The shrink was then run again, and kept every session.

**Obsolete.** That code went when [the witnesses' records came to say who owns a hash slot](../ownership.md).
