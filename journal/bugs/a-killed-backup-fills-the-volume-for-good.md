# One killed backup stopped all of a CronJob's later ones

**Found by** an independent tester of the assumptions about Linux (a model).

**How it showed.** After a backup's pod was killed, none of six later backups had room.

**Cause.** Each run has a new folder, and cleared leftovers only in its own.

**Fix.** With `--keep`, a run first deletes the unfinished files in the folders beside it, unless a running backup has that folder locked.

**Cost.** Where machines share a folder and no locks, a backup with `--keep` can make another that is running fail.

**Test.** `TestWhatAKilledBackupLeftIsDiscardedButNotARunningOnesFiles`.
