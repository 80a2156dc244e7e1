# Restarts fill a disk of the documented size for good

**Found by** the outside review of `6876a3c`.

**How it showed.** A voter with 120 MiB of data on 1 GiB was restarted once, needed a snapshot, and said "no space left on device" for ever.
A few power cuts during a restart did that to all five.

**Cause.** Every join and founding wrote a whole copy, and only a seated voter deleted anything. Spares, drafts and the copies of earlier attempts took the room that being seated needs.

**Fix.** Before each snapshot that begins a log, and once when a claimant's disk is full, a process deletes the drafts and spares of earlier subdirectories, and each log that another there continues.
[storage.md](../../docs/internals/storage.md#the-data-directory) has the rule, and `internal/store/storage/reclaim.go` the argument for shared directories.
Deleting a log's files in place was rejected: a live owner could then publish a snapshot whose segments were gone, which reads as damage. So the subdirectory is replaced by a stub.
Random runs then found disks that a learner's appends had filled to the last byte, with no room for the stub. So a process keeps a spare of 64 KiB until it is seated
(`storage.TestALogIsReclaimedThoughItsSuccessorHasFilledTheDiskToTheLastByte`).

**Cost.** A restart deletes the old spares before its copy, and no longer after. After an interrupted attempt the logs are read once or twice more, in the background.
A silent process in a shared directory may lose its incarnation sooner. Manifests gain the field `trial`, which older builds ignore.
Each start that is never seated still leaves its manifests, of a few kilobytes.

**Tests.** `sim.TestInterruptedRejoinsDoNotFillTheDisk`, `sim.TestPowerCutsDuringFoundingsDoNotFillTheDisks`, `sim.TestAVoterWithRoomForOneCopyRejoinsThoughItNeedsASnapshot`,
`storage.TestReclaimingKeepsAllEvidenceThroughAPowerCutAtEveryOperation` and `storage.TestProcessesThatReclaimAtOnceLoseNothingThatALiveOwnerConfirms`.

**A second reader** found and fixed [four races in a shared directory](pruning-and-reclaiming-remove-both-logs.md). A hard-linked copy and a concurrent scan lost nothing.
Five real voters were killed five times during their restarts, and then rolled back to 6876a3c, eight times over. That build read the stubs and fenced logs, had every session, and pruned them.
The mutant "a log is reclaimed for a fenced one" survived its random test, so it now names `storage.TestTwoProcessesThatPreferDifferentLogsDoNotReclaimBoth`, which pauses at every operation.
