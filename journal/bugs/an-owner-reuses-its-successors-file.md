# An owner could overwrite a file that its successor had kept

**Found by** reading. It was never released.

**How it showed.** It never did. The simulator cannot show it, since its `Reuse` is one step.

**Cause.** An owner opens a spare, and overwrites it if it has one link. It may be paused between the two calls, while a successor that has kept the file prunes the owner's subdirectory.
The one link is then the successor's. The same was possible after `cp -l` and the removal of the original, but [kept logs](../large-restarts.md) made it need no operator.

**Fix.** After it has counted the links, the owner checks that its own name still leads to the file.

**Test.** `TestAFileWhoseOnlyNameIsAnothersIsNotReused`, on the real file system, and a mutant.
