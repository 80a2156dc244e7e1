# A voter with a damaged inode was never rebuilt

**Found by** an independent tester, on real processes.

**How it showed.** The inode of a stopped voter's snapshot was zeroed, on ext4. The voter then stayed `waiting`, with "structure needs cleaning", also through `muster replace`. With a bad data block in the same file it was rebuilt in five seconds.

**Cause.** Only `EIO` from a read counted as damage. ext4 and XFS report bad metadata as `EUCLEAN` or `EBADMSG`, often from the open, and that failed the whole scan.

**Fix.** A file that gives either error, from its open, its stat or a read, is treated exactly like one with a bad block. So the manifests and terms in the other files still count, superseded storage stays refused, and nothing is deleted before a new log is complete.
Every other failure to open a file still fails the scan, `EIO` included, since it may pass.

**Subdirectories.** At first the same error from a subdirectory still failed the scan, since it hides the manifests that show storage to be superseded. But an empty disk hides as much, so it is now damage too.
It cannot be renamed, and would be damage at every later start. So a seated voter leaves a tombstone for it where it would have pruned it (`storage/corrupt.go`). A corrupt data directory itself still needs `fsck` or a new volume.

**Cost.** The file cannot be deleted until the file system has been checked, so it goes on taking room.

**Tests.** `TestAFileThatTheFileSystemCallsCorruptIsDamage` and `TestAFileThatCannotBeOpenedForAnyOtherReasonIsNotDamage`. `TestASubdirectoryThatTheFileSystemCallsCorruptIsDamage` and `TestVotersWithCorruptSubdirectoriesAreRebuiltAndCanRestart` cover subdirectories, with injected errors only.
A tester zeroed the inode of each of a voter's files on ext4, and of all at once, and each voter was rebuilt and could restart. With two or three such voters after a power cut the group latched, and its plan chose a sound log.
