# Nothing told a forged backup from a real one

**Found by** an independent tester of the documents (a model).

**How it showed.** Whoever could write to a backup's folder could replace it, checksums and all, and `restore` showed an ordinary plan. `manifests` scheduled unencrypted backups without a word.

**Cause.** Backups had no signature, and the recipient was optional.

**Fix.** The operator's key signs the manifest. A signature that does not fit is refused, and the plan says "Unproved" unless a present operator made it. A schedule needs `--backup-recipient` or `--backup-unencrypted`.

**Cost.** The manifest has two more fields, which earlier releases ignore. An unproved backup [can still be confirmed](../unsafe-defaults.md).

**Test.** `TestAForgedBackupCannotPassForItsSigners`, `TestARestoresPlanSaysIfNoOperatorOfTheFleetHasSignedTheBackup`, `TestManifestsScheduleNoUnencryptedBackupUnlessToldTo`.
