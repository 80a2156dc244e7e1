# A group that a `recover` heard on the wrong disks comes back as a second owner (open)

**Found by** the simulator's random runs: `TestRandomMoves`, seed 93103187 at `34be90cd`.

**How it showed.** A hash slot moved from group 1 to group 0, which served it at epoch 2. Four voters of group 0 then restarted on older copies, and the fifth had been cut off throughout, so the group latched.
The operator's folder was lost before any route had spread the move, and so were all of group 1's disks. After its `recover`, group 1 served the hash slot at epoch 1, and the referee reported `two-owners`.

That run had only one owner. It was [the documented case](../docs/internals/moves.md#the-record-of-moves) in which the fleet is as if the move had never been made, and [the referee now knows it](changed-tests.md#a-move-that-has-left-no-trace).
But a script that goes one step further shows a real bug. It starts the target on its own disks again. That group restarts by itself, as it must, and both groups answer for the same sessions.
The script does the same at `b96d5b2`.

**Cause.** A plan hears a group that has no leader through the best log of its five slots, and believes it. Here every log was from before the move, and no folder or stored deed had it either, so the merge had nothing to go on.
A silent group must be named with `--dead`. One that answers from the wrong disks must be named only if the plan keeps an old copy.

**Why it is open.** Nothing that the plan can ask tells this fleet from one in which the move was never made, so no merge can find the owner. These were considered, and none was built:
- The plan could demand `--dead` for every other group that has no leader. After a power cut with manual roll calls, that is every group, each on its own disks. Operators would have to call live groups dead, or recover them all in one plan.
- It could demand that only for a group that is seen to be on the wrong disks, since they are empty or behind a mark. That would narrow the bug, and is worth doing. But it would not close it, since copies need not look old, and a group's marks can be lost with the very group that is being recovered.
- The returning group could wait for its neighbours' word on who owns its hash slots. That would make every restart depend on other groups, though a voter on its own storage must rejoin unaided.

**Cost.** The product was not changed.

**Test.** `sim.TestOpenBugAGroupThatWasHeardOnTheWrongDisksComesBackAsASecondOwner`. `sim.TestAMoveThatHasLeftNoTraceEndsWithOneOwner` is the case of the seed.
