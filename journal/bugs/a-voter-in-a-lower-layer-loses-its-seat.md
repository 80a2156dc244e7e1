# A voter whose files were in an overlay's lower layer lost its seat in a loop

**Found by** an independent tester of the core (a model).

**How it showed.** Started in a committed container, a voter was seated and gave up three times a second.

**Cause.** Renaming the old subdirectory gave `EXDEV`, and pruning passed over only a lack of permission.

**Fix.** Pruning passes over whatever a sound file system refuses to move: `EXDEV` and `EBUSY` too.

**Cost.** The old files stay, and the log says so.

**Test.** `TestAVoterKeepsItsSeatBesideASubdirectoryThatCannotBeRenamed`.
