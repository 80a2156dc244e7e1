# A recovered target waited for a parcel that nobody would send

**How it showed.** In seed 84000561 of `TestRandomMoves`, a move's target was rolled back to the parcel's first pieces, and its source lost all its disks. The target was recovered, and then the source.
Neither plan listed the loss, and nobody served the hash slots until a third `recover`, which did list it.

**Cause.** The pieces made the move count as unfinished, so the target's plan expected the source to send an empty parcel. But the founding discarded the pieces. The source's plan then took the move for finished, and sent nothing.

**Fix.** A move that the folder has as unfinished stays so while its source does not serve, and neither side has reached its epochs. The source's plan then lists the loss, and its founding sends the parcel.

**An attempt that failed.** At first, pieces kept a move open only in a target that served. But a target that is only between leaders keeps its pieces.
In seed 84010401 two of its moves were reopened as one, which it could not take. `sim.TestATargetWithNoLeaderIsSentTheParcelThatItHasPiecesOf` rules that attempt out.

**Still open.** If the two recoveries use different folders, the third is still needed. `status` says so, and nothing more is lost. The second folder finds no trace of the first plan, since a founding stores only the finished moves.
`sim.TestOpenBugTwoFoldersLeaveATargetWaitingForALostParcel` shows it. A second reader wrote that test, and made no attempt at a fix.

**Cost.** None is known.

**Test.** `sim.TestATargetIsNotLeftWaitingForAParcelThatItsSourceHasLost`, which fails without the fix.
