# When `muster up` may stop a voter
<!-- topic: hosts and their files -->

`muster up` runs the voters that `fleet.toml` puts on its host. An outside trial put yesterday's file back after growing a fleet from two groups to three, and `up` stopped the third group,
which held a third of the sessions. The trial also made `up` restart a voter again and again, in two ways.

The simplest fix was to ignore a file with fewer rows, as voters do. It misses a file from when a group was retired, after that group has come back, and a file that moves a voter
that has not been replaced yet. So `up` asks the fleet. It stops a voter that the file leaves out only if another process serves in its slot, or if its group is retired and empty.
The last two voters of a retired group have no quorum and may not know their own log, so the routing map must agree that the group owns nothing.

Both crash loops of the trial were starts that could not succeed: a file was missing, or a process started by hand had the port. `up` now checks both before each start, says once what it is waiting for, and waits.
With these two rules, [moving a voter](relocation.md) needs no process started by hand.
