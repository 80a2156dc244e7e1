# A voter vouched for a log that was on no device

**Found by** an independent tester (a model), from a remark in [this journal](../a-voters-return.md).

**How it showed.** `cp -p` overwrote a finished log file of each running voter with its own bytes, and that writeback failed. Each voter was restarted with SIGTERM, and `status` passed.
After a reboot 289 of 325 entries were gone, and the group latched.

**Cause.** A voter that shut down left fingerprints of its files, and its successor did not read those files back. The writer judged "untouched" by size and modification time, which `cp -p` keeps.

**Fix.** The fingerprints are deleted. A process reads back from the device every cached file that it did not write itself.
Keeping each file's time of change from when it was closed would also have passed the script. But every hard link changes that time, and the fingerprints had never been shown to gain anything.

**Cost.** A clean restart reads the cached part of a large log twice, as one after `kill -9` always did. That was 1,340 MiB in place of 820, for a million sessions.

**Test.** `TestACachedLogIsReadBackHoweverItsWriterStopped`, which replaces two tests of the fingerprints, and `TestAFileThatIsOnlyInThePageCacheIsNotKept`.
