# A salvage that failed could take a directory's only log with it

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A reader suspected it, and a unit test then failed each operation of a salvage in turn, with a second process reclaiming room in the same directory just before. No log was left on that disk. It was not seen with real voters.

**Cause.** A salvage is a trial until its manifest is replaced. If that failed after the rename, the second process could already have deleted the older log in favour of the copy. The claimant then discarded the copy, as it does after any failure.

**Fix.** After that failure, the copy is discarded only if the disk still shows it as a trial.

**Cost.** One more read of the manifests after such a failure, and a copy that stays until it is reclaimed or pruned.

**Test.** `datadir.TestASalvageThatFailsDoesNotTakeTheOnlyLogWithIt`, which fails without the fix.

A second reader read the fix, and found no case in which it deletes more than before. That reader ran no new experiment on it.
A third reader interleaved a salvage, a join and two reclaiming processes at random, with failed operations, kills and power cuts (`datadir.TestASalvageBesideOtherProcessesLeavesALog`).
A log was left in each of 20,000 runs. The same test found [a fault in pruning](a-power-cut-gives-a-pruned-subdirectory-two-names.md).
