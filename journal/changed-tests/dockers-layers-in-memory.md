# Docker's layers in memory

`TestAFleetInContainers` now keeps the containers' layers on tmpfs. The voters' volumes are still on disk, and its faults, load, waits and checks are the same.

The end of each container synced the whole file system, on which every other test in CI was writing, and the test starts one for each operator's command. It took 258 s there.
The test loses those accidental stalls, one of which probably showed [a bug](../bugs/a-plan-writes-off-a-slow-voter.md). That is fixed in the command.

**Checked by** nobody else yet.
