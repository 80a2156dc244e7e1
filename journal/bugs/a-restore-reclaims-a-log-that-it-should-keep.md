# An interrupted restore could delete a log that it should have set aside

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A reader suspected it, and a unit test reproduced it with two logs in one directory. It was not seen with real voters.

**Cause.** While logs are to be set aside, only the copies made since that order may be reclaimed, and they were known by the order in their manifests.
But a voter that is killed just after a `replace` or a `recover` still has that earlier order in its manifest. Its log passed for a copy, and gave way to the empty log of a later restore, if that was interrupted too.

**Fix.** Such a log is reclaimed only if no operator's founding lies between it and the log that is kept.

**Cost.** While all logs are to be set aside, each interrupted `recover` or `restore` can leave one more copy, which takes room.

**Test.** `datadir.TestARestoreKeepsALogWhoseOwnerWasStillToSetOthersAside`, which failed before the fix.

A second reader read the fix, and found no case in which it deletes more than before. That reader ran no new experiment on it.

**A second reader** interleaved restores, restarts and reclaiming at random, with failed operations, kills and power cuts (`datadir.TestInterruptedRestoresKeepTheLogThatTheyGiveUp`).
This rule held in 20,000 runs, but [a refused rename could lose the log in another way](a-log-that-could-not-be-set-aside-is-deleted-later.md).
