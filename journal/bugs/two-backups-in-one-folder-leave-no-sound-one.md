# Two backups into one folder left no sound one

**Found by** an independent tester of backups and recovery (a model).

**How it showed.** Two runs wrote to one folder at once. One exited 0, its files failed their sums, and `--keep` had deleted the older backups.

**Cause.** Both used the same temporary names, and nothing read a backup before pruning.

**Fix.** Each run has names of its own, and only the run that creates the file of sums may publish. `--keep` first checks the new backup's sums.

**Not chosen.** A lock: two machines that share a folder may share no locks.

**Cost.** With `--keep`, a backup is read once more.

**Test.** `TestASecondBackupIntoOneFolderCannotDamageTheFirst` and `TestADamagedBackupPrunesNoOlderOne`.
