# `--keep` deleted a sound backup, and kept a damaged one

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With `--keep 2` and yesterday's backup damaged, only the new one was left sound.

**Cause.** Only the new backup was read back. The others counted if their manifests opened.

**Fix.** Only backups whose checksums hold count toward those that are kept.

**Cost.** A backup that is about to delete any first reads all that it keeps.

**Test.** `TestADamagedBackupDoesNotCountAmongThoseThatAreKept`.
