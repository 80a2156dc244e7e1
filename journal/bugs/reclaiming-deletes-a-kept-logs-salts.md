# Reclaiming room deleted a kept log's salts

**Found by** a reader, with `TestRandomRivals -large` on a fresh seed, 710027. It was never released.

**How it showed.** A directory that nobody had touched was damaged: a reply segment "belongs to another subdirectory". The voter had destroyed its only log, and a crash of all five could have done so to several.

**Cause.** `sortFiles` took every file of a log that is no snapshot or reply segment for a segment, and so took the new file of salts for segment 0.
A crash just after a checkpoint leaves two snapshots. The next process to reclaim room deletes the segments that the newer one has made obsolete, and deleted the salts with them. The kept files could then not be verified.
The tests crashed `Keep` at every operation, and `Reclaim` too, but never ran one after the other.

**Fix.** Only a segment counts as a segment.

**Test.** `TestReclaimingAfterACrashLeavesAKeptLogWhole`, and a mutant.
