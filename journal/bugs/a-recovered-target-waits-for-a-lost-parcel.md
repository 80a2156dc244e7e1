# A recovered target waited for a parcel that nobody would send

**Found by** the simulator's random runs.

**How it showed.** In seed 84000561 of `TestRandomMoves`, a move's target was rolled back to the parcel's first pieces, and its source lost all its disks. The target was recovered, and then the source.
Neither plan listed the loss, and nobody served the hash slots until a third `recover`, which did list it.

**Cause.** The pieces made the move count as unfinished, so the target's plan expected the source to send an empty parcel. But the founding discarded the pieces. The source's plan then took the move for finished, and sent nothing.

**Fix.** A move that the folder has as unfinished stays so while its source does not serve, and neither side has reached its epochs. The source's plan then lists the loss, and its founding sends the parcel.

**An attempt that failed.** At first, pieces kept a move open only in a target that served. But a target that is only between leaders keeps its pieces.
In seed 84010401 two of its moves were reopened as one, which it could not take. `sim.TestATargetWithNoLeaderIsSentTheParcelThatItHasPiecesOf` rules that attempt out.

**With two folders** the third `recover` was still needed, as a second reader showed: a founding stores only the finished moves, so the second folder finds no trace of the first plan.
But the target's map still gives the hash slots to the source, at the epoch before, with the operator's signature. The source's plan now takes that as an unfinished move, if the source has not reached the move's epochs (`Evidence.Reopen`).

**Cost.** If both groups are latched and the source is recovered first, its plan now lists the loss, where the target's did. Should the target's own disks come back after all, it keeps its sessions.

**A second reader** asked whether the second rule replaces the first. It does not: only the folder can speak for a target that is silent. The test with real voters was seen to fail without the second rule.

**Tests.** `sim.TestATargetIsNotLeftWaitingForAParcelThatItsSourceHasLost` passes with either rule. `sim.TestASilentTargetIsNotLeftWaitingForAParcelThatItsSourceHasLost` and `sim.TestTwoFoldersDoNotLeaveATargetWaitingForALostParcel` each catch a mutant.
`TestAMoveThatBothGroupsLostNeedsNoThirdRecoverFromAnotherFolder` uses real voters, and `keyspace.TestAMoveIsReopenedOnlyForItsSourcesFoundingAndOnItsTargetsProof` shows that an unsigned word reopens nothing.
