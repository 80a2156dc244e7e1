# A restore onto empty disks finished an unfinished upgrade

**Found by** an independent tester of backups and recovery (a model).

**How it showed.** A fleet that still accepted undated IDs lost its disks. Restored from its own backup, it refused them.

**Cause.** With no group to ask, the restore ignored what the manifest says.

**Fix.** It does as the backup's fleet did.

**Cost.** None.

**Test.** `TestARestoreOnEmptyDisksTreatsUndatedIDsAsItsBackupsFleetDid`.
