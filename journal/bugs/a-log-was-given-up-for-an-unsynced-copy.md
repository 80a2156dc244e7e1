# A log was given up for a copy that nothing had synced

**Found by** an independent tester of the code's assumptions (a model), by reading.

**How it showed.** A later backup is copied into a data directory that has its own log, a voter starts there, and the power fails. On the simulated disk neither log was left.

**Cause.** A starting voter frees room by deleting any log that another covers. It synced only the other's directory, since a voter's own files are synced before they get their names. A copy's are not.

**Fix.** It syncs that log's files and manifest too, before it deletes anything.

**Cost.** One sync for each file, only in a start that finds two finished logs.

**Test.** `TestNoLogIsGivenUpForACopyThatHasYetToReachTheDevice`.
