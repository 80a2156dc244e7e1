# A mark that a live predecessor stores late is deleted with its subdirectory

This bug is open.

**How it showed.** A reader suspected it, and a unit test reproduced it. Two processes run in one directory. The first acknowledges a mark after the second has started, and the second takes the slot and prunes. The mark is then gone from that holder.

**Cause.** A process reads the stored marks only when it starts. It reads the archive of deeds in the same way, but that was not tested.

**What it can cost.** The holder is behind until the leader offers a mark again, within ten seconds. A write is lost only if its group is rolled back meanwhile, and no other holder that is heard has the mark. That whole sequence was not run.

**Why it is open.** No fix has been tried. Reading again before pruning would only narrow the race. The marks must be read after the older subdirectory is fenced, and stored before it is deleted, which changes the order of pruning.

**Test.** `TestOpenBugAMarkThatALivePredecessorStoresLateIsPruned`.
