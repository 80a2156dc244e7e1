# A move is recorded as finished on an install that was never committed

**Found by** the outside review of `6876a3c`.

**How it showed.** Seed 71067127 of `TestRandomMoves`. A move's source was silent, and its install was in the log of a minority of its target, when another group was recovered.
If the target was then recovered too, it started those hash slots empty, and the source dropped the only copy.

**Cause.** A group with no leader is heard through its best log, tail and all. The merge took that as proof that the target had the hash slots.

**Fix.** While the source is silent, only a quorum of the target can finish a move. A folder that lacks the order learns of it from the deed in that same tail.
It now leaves that move unfinished too, with the owner of the epoch before as its source. That needs the folder or some deed to name that owner; if none does, the move still counts as finished,
in a plan for which the source has been named as dead.

**Cost.** Such a move stays on record until one of its groups answers, or, [if the folder ordered it](recover-empties-hash-slots-that-a-held-parcel-has.md), until its source does.

**Test.** `TestAnUncommittedInstallDoesNotFinishAMove`.

**A second reader** found that the original reproduction now holds a batch that installs nothing, and so proves nothing. Changed to hold the last batch, as this test does, it passes, and loses the session without the fix. This test catches that mutant too.

**Where nothing else names the earlier owner,** a session was still lost, since an unfinished move needs a source and the target's deed does not say who that was. The signed order does. So the target now keeps the order of
each install, in its snapshots too, and reports it with its holding. It drops one when a later order's deed shows that the operator had that move on record as finished, so as a rule it keeps one.
Keeping only the last order was rejected, because a recover can reopen moves from several sources to one target. An unsigned list of sources would be smaller, but would let one stolen voter name any group as an earlier owner.
Tests: `TestAnUncommittedInstallFinishesNoMoveWhoseSourceNothingElseNames` and `TestATargetKeepsEachOrderUntilALaterOneShowsThatItHasFinished`.
