# Some pieces of a lost parcel reopened a move that a plan had ended

**Found by** the simulator's random runs.

**How it showed.** In seed 88200015 of `TestRandomMoves` at `25c39efb`, a hash slot was moving back to a group that still held its first parcel, when the other group lost its disks.
That group's plan counted on the held parcel. But the record then did not show its holder as out of line, so nobody served the hash slot. Nothing was lost.

**Cause.** The holder still had the first pieces of the move back. They kept that move unfinished, since its source lacked its epochs and so seemed about to freeze it again. The plan had made sure that it never would.

**Fix.** Pieces keep no move open once its source has been told that another group had the epoch before.

**Cost.** None that was seen.

**Test.** `sim.TestPiecesOfAMoveThatAPlanHasEndedDoNotReopenIt`, which fails without the fix.

**A second reader** read the rule, and found no fault. It covers only the move that comes right after the one which the plan ended.
