# The simulator gave a `recover` no time for another group's slow disks

**How it showed.** Seed 92103317 of `TestRandomMoves` failed at `7e522c6`, since a `recover` had begun no era within 100 s.

**Found by** the simulator's random runs.

**Cause.** The plan kept an old copy, and so waited for another group to have a leader. That group's faults went on for 13 s more. Its voters had promised on slow disks, and so waited 84 s for a founding, [as they should](../slow-disks.md).
That group was serving again when the run was stopped. At the end of a run a group has 100 s from the end of its faults, and more if its disks are slow. Here it had neither.

**Fix.** A `recover` keeps its 100 s. If it has had to end another group's faults, the time in which it waits for that group to have a leader is not counted, up to 100 s more.

**A first attempt** counted from the end of those faults, and added the allowance for slow disks. That could be 50 minutes, and it covered later recovers too.

**Cost.** Only the simulator has changed.

**Test.** `sim.TestARecoverOutwaitsThePromisesOfAnotherGroupWithSlowDisks`.
