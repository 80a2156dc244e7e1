# A mass delete shrank a checkpoint's room

**Found by** a tester (a model), by reading.

**How it showed.** In the rule alone: 300 MiB of log, halfway through a snapshot of 1,600 MiB, overran once the sessions were deleted. Writes would have waited for the whole snapshot.

**Cause.** The log's room was a share of the present state, though the snapshot that is being written has the earlier one.

**Fix.** It is a share of the larger of the two. The disk had to hold that much already.

**Test.** `TestAMassDeleteTakesBackNoRoomThatACheckpointHasGiven`.
