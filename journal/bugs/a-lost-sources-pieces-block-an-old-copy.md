# Pieces from a lost source kept an old copy out for ever

**How it showed.** Group 2 had staged the first pieces of a move from group 1, which then lost its disks. Group 0 had an old copy of the hash slots, so `recover` made the move again from there.
Group 2 refused that parcel for ever. Nobody served the hash slots, and no group was out of line.

**Found by** the simulator's random runs, in a variant of `TestRandomMoves` that always loses groups, takes their backups at different moments, and often leaves one unheard.

**Cause.** Staged pieces gave way only to another move from their own source. Renewing the target's deed would have discarded them, but that follows a command's last move, which never ended.

Reading the same runs showed a twin. While group 1 was silent, the merge took the pieces for a parcel on its way, and dropped the folder's move from group 0. Group 0's `recover` then deleted the only copy, though its plan said so.

**Fix.** At feature level 4, staged pieces also give way to a move from another source, if its epochs are no earlier (`givesWayTo` in `session/move.go`). A parcel from a recovered source brings that level with it.
A silent source's pieces keep no move open that the folder has from another group (`isOnItsWay` in `keyspace/merge.go`).

**Not chosen: the next epoch for the old copy.** If the first source came back and its parcel were installed, the old copy would then replace it. At the same epoch it only gets a receipt.

**Cost.** If a source that was named as dead comes back with its parcel, the two senders can discard each other's pieces until one finishes. The first to finish wins, and that may be the older copy.

**Tests.** `sim.TestPiecesFromALostSourceGiveWayToAnOldCopy` and `sim.TestPiecesFromASilentSourceDoNotDisplaceTheMoveOfAnOldCopy` each catch a mutant.

**A tester** cut a real move off after 8 of its 18 MiB, emptied its source and rolled the first owner back. The old copy arrived whole, on all the voters that then led.
With three voters of `6876a3c` in the target, it was refused until they were upgraded, and then arrived. Below level 4 no entry reaches the new rule, so those builds apply the log alike. Earlier unreleased builds of level 4 would not.
