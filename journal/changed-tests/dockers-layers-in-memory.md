# Docker's layers in memory

`TestAFleetInContainers` now keeps the containers' layers on tmpfs. The voters' volumes are still on disk, and its faults, load, waits and checks are the same.

The end of each container synced the whole file system, on which every other test in CI was writing, and the test starts one for each operator's command. It took 258 s there.
The test loses those accidental stalls, one of which probably showed [a bug](../bugs/a-plan-writes-off-a-slow-voter.md). That is fixed in the command.

**Checked by** a reader who did not write it: as strict in all that it injects and asserts. Every data directory is on a volume, and no wait, limit or check has changed.
It is gentler in one way, since the stalls did expose a fault. Only a unit test holds that fix, so no real process now misses a survey during a plan.

The same reader checked two changes beside it, and found both as strict. A lab node that forwards before its first pod changes no fault of `TestFaultsOnThePodNetwork`.
Bubbles on one thread see fewer interleavings under the race detector. But they still run on all threads without it, and one fuzzer that was skipped now runs under it.
