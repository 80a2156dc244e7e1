# A loss that only the folder shows

The open test of a retired group was renamed, with the same check, since a shrink no longer leads there. Its helper `doubtsOf` also takes the folder's notes. A second reader checked this, and found it as strict.

That bug is now closed, and the test is `recovery.TestALossThatNeitherADiskNorTheFolderShowsTakesNoAliasFromALiveSession`. It asked only whether the moved session was in doubt. It now requires what that was for, that the repair names no loser, whichever session has the reservation.
The test of the refused shrink on real voters also requires the refusal to warn about the rollback.
A second reader read both, and found them stricter: the first now judges the choice itself, and the second only adds a demand.
