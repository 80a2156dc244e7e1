# Each restart set another log aside

**Found by** an independent reader of the journal (a model), as the cost of [an earlier fix](a-log-that-could-not-be-set-aside-is-deleted-later.md). A test on the fake disk showed it.

**How it showed.** A restore could not rename one old subdirectory. Every later restart then kept its predecessor's whole log, so the disk would have filled.

**Cause.** The order to set logs aside stands until it has been carried out, and it covered every older subdirectory.

**Fix.** Pruning now follows the rule that reclaiming had: a log is deleted if it was written after the order, if the present log continues it, and if no operator has founded an era since.

**What stays.** Muster never deletes a log that it has set aside, since that may be the only copy of some writes. Deleting the oldest when the disk is full was rejected for the same reason.
The remedy was to delete them by hand, but the image has no `rm`, so on Kubernetes there was none. `muster discard` now lists them, and deletes just that list once it is confirmed (`TestTheLogThatAReplaceSetsAsideIsDiscardedWhileItsVoterServes`). It leaves a folder whose memos a voter still reads.

`restore` refuses a disk that has no room for the new copy. `replace` [did for a while](replace-refused-a-disk-with-room.md), and `recover` does not. It knows only the sessions' size in memory, which can be several times their snapshot's, so it would keep a group down that could have served. And no check at the time of a command can keep room for later checkpoints.

**Cost.** Such a pruning reads each older log once, in the background.

**Test.** `TestRestartsSetNoMoreLogsAsideWhileOneCannotBeRenamed`.
