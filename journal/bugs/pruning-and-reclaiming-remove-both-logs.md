# Two processes in one directory could remove both of its logs

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader attacked [the reclaiming of disk space](restarts-fill-the-disk.md) by pausing one process before each of its operations while another reclaimed. It was not seen with real processes.

- A voter that had just been seated checked its own log, and was paused before it pruned its predecessor's. Another process removed the voter's log, since the predecessor's was as long. The voter then removed that one too.
- A mark that was being written while its subdirectory gave way to a stub was confirmed, and lost. A process that was reading the marks found none.
- On a real file system, a listing of 600 subdirectories had neither name of one that was being fenced. A scan could thus miss a promise or a term.
- A log could give way to an older build's trial copy, which that build then discards.

**Cause.** Reclaiming was safe beside other reclaiming, but pruning, memos and listings did not allow for it.

**Fix.** Pruning fences a log before it checks its own, as reclaiming does, so one of the two always notices the other. An older build does not, so a seated log gives way to another seated one only if that one still has its seat.
A manifest that looks like an older build's trial is treated as one. A write of a memo ends by checking its path, and a read is repeated if the subdirectories have changed. A listing of over 100 names is repeated until two agree.

**Cost.** One more rename for each subdirectory that is pruned, and one more `stat` for each write of marks. A learner's salvaged copy looks like an older build's trial, so no log gives way to it.

**Tests.** `storage.TestAProcessThatPrunesAndOneThatReclaimsDoNotRemoveBothLogs`, `storage.TestAMemoThatIsWrittenWhileItsLogIsReclaimedIsKeptOrFails`, `storage.TestAReaderMissesNoEvidenceWhileAnotherProcessReclaims`,
`storage.TestALongListingMissesNoSubdirectoryThatIsBeingFenced` and `datadir.TestNoLogGivesWayToOneThatAnOlderBuildMayBeDeleting`.

**A third reader** ran three processes in one directory with kills and power cuts. No log, manifest, term or memo was lost, but [a hidden subdirectory could come back damaged](a-power-cut-brings-back-an-emptied-subdirectory.md).
