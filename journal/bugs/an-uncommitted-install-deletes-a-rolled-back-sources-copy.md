# `recover` deleted a rolled-back source's only copy, for an install that was never committed

**Found by** the simulator's random runs.

**How it showed.** In seed 84500321 of `TestRandomMoves`, a move's source was rolled back to before the freeze, and recovered while the target had no leader.
The plan listed its sessions as deleted, since the target owned them. The target then elected a leader that had never installed them, so they were lost.

**Cause.** A group with no leader is heard through its best log, whose last entries may never be committed. The record allowed for that only if the source was silent.

**Fix.** A source that does not serve freezes such a move again, unless the target serves or the folder has the move as finished. A target that does have the hash slots acknowledges the parcel unread.

**Cost.** In that last case the plan says that it goes on with the move, and does not list the source's old copy as deleted. That was so already for a silent target.

**Test.** `sim.TestAnUncommittedInstallDoesNotDeleteARolledBackSourcesCopy`, which fails without the fix.
