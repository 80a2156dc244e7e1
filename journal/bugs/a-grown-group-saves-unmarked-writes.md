# A group that had once been alone saved writes with no mark while a move was frozen

**Found by** an independent tester, on real processes.

**How it showed.** A fleet grew from one group to three. UDP was blocked for group 0, and a move out of it stayed frozen. Its voters were restarted in turn, and the first of them to lead saved writes though it could reach no holder.
The group was then put on older disks, and served them with no latch.

**Cause.** A group that has every hash slot needs no marks, and a voter judged that by its routing hints alone. Those begin as they were when the fleet was created, and learn from the group's own log only while no move is frozen.

**Fix.** A group has every hash slot only if its own log says so too. The voter reads that from its applied state at the moment of asking, and no longer from a copy that was made at the end of its last turn.
The only other question about marks that went by the hints was [whether group 2's receipts count](a-shrink-retires-the-only-holders.md), and that now reads the log in the same way.

**Cost.** In a grow from one group, writes need marks from the first freeze on, and no longer from the first install. So they wait if the new groups go down in between.

**Tests.** `TestAGroupThatWasOnceAloneSavesNoUnmarkedWriteWhileAMoveIsFrozen` uses real voters, and was seen to fail without the fix. `server.TestAGroupNeedsMarksIfItsLogOrItsHintsShowAnotherOwner` catches a mutant.

**A tester** ran the first case again under load, and no write was lost. A fleet that had grown to three groups and shrunk back to one still saved writes alone after a power cut.

**Obsolete.** Marks, and these tests, were deleted when [witnesses](../witnesses.md) replaced them.
