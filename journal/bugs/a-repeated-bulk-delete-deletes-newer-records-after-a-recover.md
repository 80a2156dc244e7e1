# After a recover, a repeated bulk delete deleted newer records

**Found by** an independent tester of the connectors (a model).

**How it showed.** One group lost its disks between two copies. The second deleted ten later records of a group that had lost nothing.

**Cause.** Only one group remembered the request.

**Fix.** The first copy also leaves a trace in every group that has room, and a copy that finds one deletes nothing. Probing with a dated ID would not do: a recover that has its witness's record puts only dated IDs behind the horizon.

**Cost.** A keyed bulk delete takes a read and a write in every group.

**Test.** `udsf.TestARepeatedBulkDeleteSparesLaterWritesThoughAGroupIsLost`.
