# A failed sync of a kept file was retried and believed

**Found by** an independent tester of the assumptions about Linux (a model).

**How it showed.** A voter started on a fresh copy of its directory, whose writeback had partly failed. Its first sync failed, its second succeeded, and it was seated with a snapshot that was only in the page cache. With all five moved so, 501 sessions were lost.

**Cause.** Linux reports a failed write once, and leaves the pages readable. A successful sync was taken as proof.

**Fix.** A file that something else has written is synced, dropped from the page cache, and only then verified (`syncForeign`). If a kept file fails that, the voter writes a snapshot from its memory. Files that are touched under a running voter follow the same rule.

**Not chosen.** Remembering the failed sync in the manifest: another process, such as `cp`, may have taken the error.

**Cost.** A restart that keeps its files reads them a second time, from the device.

**Test.** `TestAFileThatIsOnlyInThePageCacheIsNotKept`.
