# An old copy was sent at an epoch that its owner refused for ever

**How it showed.** After three groups had been recovered, group 1 held three parcels that group 0 never took. Nobody served their hash slots, and no group was out of line, so no `recover` would have helped.

**Found by** the simulator's random runs: seed 89209415 of `TestRandomMoves` at `b96d5b2`.

**Cause.** Groups 0 and 2 each had the other as the owner of one epoch, [after a plan that could not hear group 2](a-counted-parcel-is-deleted-beside-a-silent-target.md). The record gave that epoch to group 0, which lacked the hash slots.
Group 1 had an older copy, so its plan made the last move again from there, at that same epoch. A target refuses a parcel of an epoch for which it has another owner.

**Fix.** If the owner has given the epoch to another group, the copy travels at the next one (`Salvage` in `keyspace/salvage.go`). A source that has given up the epoch before was already treated so.
Only those hash slots get the next epoch. One that the target has installed must keep its own, or the old copy would replace it.

**Cost.** None is known. No format has changed.

**Test.** `sim.TestAnOldCopyReachesAnOwnerThatHasGivenItsEpochToAnother`, which catches a mutant. It loses the folder, since the other fix would otherwise prevent the disagreement.

**A tester** saw the test fail without the fix, and ran 1,200 fresh seeds of `TestRandomMoves`, which passed. This case was not tried with real processes.
