# An epoch fell when a group turned out to have a later old copy

**How it showed.** Hash slots had gone from group 0 to group 1 and on to group 2, and all three were rolled back. Group 2's plan went on from group 0's copy, since group 1 was silent.
The next plan heard group 1, and gave it the hash slots at its old epoch. The routing map still had group 2 at the later one, so clients went to the wrong group for good.

**Found by** the simulator's random runs, in a variant of `TestRandomMoves` that always loses groups, takes their backups at different moments, and often leaves one unheard.

**Cause.** The first plan turns the last move into an unfinished one from group 0. When group 1 was heard to have the epoch before, the merge dropped that move as an order which could not begin. It was the only record of the latest epoch.

**Fix.** One of the folder's moves passes to a third group that has the epoch before it (`passToRivals` in `keyspace/merge.go`). So the epoch stands, and the later copy goes on to the owner.

**Cost.** If a rollback has let two groups be given one epoch, an order that named the loser as its source is now carried out by the winner. It used to be forgotten.

**Test.** `sim.TestAMoveOfAnOldCopyPassesToAGroupThatTurnsOutToHaveALaterOne`, which catches a mutant.

**A tester** saw the test fail without the fix, and ran 1,200 fresh seeds of `TestRandomMoves`, which passed. This case was not tried with real processes.
