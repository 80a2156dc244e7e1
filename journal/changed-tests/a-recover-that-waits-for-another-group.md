# A `recover` that waits for another group

The simulator gave a `recover` 100 s, even if [another group's faults held it up](../bugs/the-referee-hurries-a-recover.md). That time now counts from the end of those faults, with the allowance for slow disks that the end of a run has always had. This is a longer limit in those runs, and only in those.

A second reader finds it **less strict about time, and as strict about everything else.** The allowance is a thousand syncs, so up to 50 minutes, though the disk has been mended. It also covers any later `recover` of the run that begins within it.
A `recover` that never ends still fails. In 1,200 fresh seeds of `TestRandomMoves`, 20 of 705 recovers had the longer limit, and none of those took more than 48 s. So it hid nothing there.

**That limit has since been replaced.** A `recover` has its 100 s, and no allowance for disks. Its clock stands still only while its plan is being declined for want of another group, whose faults have been ended during this `recover`, and which has no leader.
It stands still for 100 s at most, so that group must come back too, and nothing carries over to a later `recover`. In seed 92103317 at `7e522c6` the `recover` takes 102 s, of which 81 s are not counted.
This is still longer than the first limit in such runs, by time in which the command is meant to refuse.

A second reader of the new limit finds it **as strict about the `recover` itself, and still a little less strict about the other group.** The time that is left out is time in which the command [is meant to refuse](../../docs/internals/moves.md), and the whole can no longer exceed 200 s.
But the referee does not ask why the other group has no leader, nor whether its disks were slow. So that group may now take up to 200 s over an election after its faults have ended, where 100 s failed the run. No check of safety has changed.
