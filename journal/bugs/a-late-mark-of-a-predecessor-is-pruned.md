# A mark that a live predecessor stored late was deleted with its subdirectory

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A reader suspected it, and a unit test reproduced it. Two processes run in one directory. The first acknowledges a mark after the second has started, and the second takes the slot and prunes. The mark was then gone from that holder.

**Cause.** A process read the stored marks only when it started. It read the archive of deeds in the same way.

**Fix.** Pruning fences an older subdirectory, after which its owner can confirm no write. It then hands that subdirectory's marks and deeds to the process, which stores them in its own, and only then deletes it.
If they cannot be stored the subdirectory stays, unless it has to be set aside. A holder also reads the directory again before it answers a survey, since the other process may die before anything is pruned.

**Cost.** Up to two more syncs for each subdirectory that is pruned. A holder whose disk hangs on reads no longer answers surveys from memory.

**Tests.** `TestAMarkThatALivePredecessorStoresLateSurvivesPruning` and `TestAHolderShowsAMarkThatAnotherProcessStoredInItsDirectory`. The deeds have no test of their own.

**A second reader** read the fix and its tests, and found nothing. No new experiment was made.

**Obsolete.** Marks, and these tests, were deleted when [witnesses](../witnesses.md) replaced them.
