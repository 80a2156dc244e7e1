# The restore of a whole fleet

`TestTheClientNoticesARestoreOfTheWholeFleet` now [freezes the whole fleet while it copies the disks](../bugs/a-test-copies-a-running-fleet-disk-by-disk.md). Its other steps, its checks and its limits are unchanged.

A second reader agrees that it is as strict. The copies still lack an acknowledged write, and the client must still report that loss, with no latch. The voters are frozen one after another, but none is woken until all are copied, so no copy has a mark that its group's copies lack.
