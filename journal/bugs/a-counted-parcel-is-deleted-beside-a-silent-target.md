# A source deleted the parcel that a plan had counted on, because its target was silent

**How it showed.** Three groups were rolled back together. Group 0 went back to when it held a parcel for group 2, some of whose hash slots had since moved on. Group 2's plan counted on that parcel.
Group 2 was then too slow to answer for group 0's plan, which deleted the parcel. That plan listed the loss, and needed `--dead g2`, but the sessions need not have been lost.

**Found by** the simulator's random runs: seed 89209415 of `TestRandomMoves` at `b96d5b2`. The run failed later, [on a second bug](an-old-copy-is-sent-at-a-refused-epoch.md) that this one led to.

**Cause.** The first plan gives the parcel's epochs back to its source, and records a move at the next epoch. The parcel itself still says that the target has those epochs.
The merge preferred the folder only if it heard that the target lacked them. With the target silent it believed the parcel, forgot the move, and took the parcel for a leftover.
Each group was then on record with the other as the owner of that epoch.

**Fix.** The source of one of the folder's moves keeps its epoch unless a rival is *heard to have* the hash slots (`salvaged` in `keyspace/merge.go`). A silent group counts as lacking them, as it does for a move that is rolled back.

**Cost.** If the silent group is named as dead, and does come back with a later copy, the source's older copy has the higher epoch, and wins. The same was already so for a group that is heard on the wrong disks.
If the folder is lost between the two plans as well, nothing that is heard tells of the first. The source's plan then lists the loss, as before.

**Test.** `sim.TestAParcelThatAPlanCountedOnIsKeptThoughItsTargetIsSilent`, which catches a mutant.

**A tester** saw the test fail without the fix, and ran 1,200 fresh seeds of `TestRandomMoves`, which passed. This case was not tried with real processes.
