# After a rollback past two moves, `recover` deletes sessions that still exist

**Found by** the project's own earlier work, which had only noted it as a limit. The outside review of `6876a3c` listed it as a bug.

**How it showed.** An attack on moves rolled every group back to before two moves of one hash slot. The first source still had the sessions. Its plan listed them as "Deleted", and the owner's as "Start empty".
That was written down as a limit, with a backup as the way around it, which latched groups cannot give.

**Cause.** A move was made again only from the epoch just before the latest, and a group emptied every hash slot whose epoch advanced.

**Fix.** If the owner on record is heard to lack a hash slot, the plan takes the latest proven copy that any group has. The record gives that group the epoch before the latest, its order tells it to keep the contents,
and the move is made again. An owner keeps its own old copy in the same way. A copy that is frozen in a parcel of the earlier move is unpacked again in its source. If the owner was to pass the hash slot on, the copy goes straight to that move's target.
If that target is silent, the order stands, and the plan still lists the copy as deleted. The plan says "Old copy kept". As after any rollback, later writes are lost, deletions included.

**Cost.** An order has one more field, so all five voters need feature level 4; otherwise the plan lists the deletion as before. In a group that serves, the entry raises the log to level 4, which closes the rollback of an upgrade.
`spec/move.pml` does not model this rule.

**Tests.** `TestTheOnlyCopyOfAHashSlotSurvivesARollbackPastTwoMoves`, `TestAnOldCopyOfAHashSlotThatWentThereAndBackIsKept`, `TestRecoverKeepsTheOnlyCopyOfHashSlotsThatMovedTwice` and `TestRecoverSendsOnTheOnlyCopyOfHashSlotsThatMovedTwice`.

**A second reader** recovered real voters target first and from two folders, and with two such copies at once, which kept every session. [A later deed could hide the copy](a-later-deed-hides-the-only-copy.md), and [the owner's plan did not say where it was](recover-says-that-nothing-is-left-to-do.md).

Random runs later found that [most of a parcel could be left out](recover-empties-hash-slots-that-a-held-parcel-has.md), and that its source may need no founding.

**Obsolete.** That code went when [the witnesses' records came to say who owns a hash slot](../ownership.md).
