# `recover` emptied hash slots whose source still held their parcel

**How it showed.** In seed 84600045 of `TestRandomMoves` a parcel was never delivered, and in seed 83000067 a group that had lost nothing was out of line. Both began alike.
A source fell silent while it held an installed parcel, the operator ordered one of its hash slots on, and the target lost its disks. The target's plan listed all the other hash slots as starting empty, though the source had their sessions.

**Cause.** There were three. The record took a move as finished once its target served, though its source was silent, and so allowed the later order. An install is whole, so that order made all of the parcel useless.
`recover` then went on from the parcel only for the hash slot that was to move on. And it expected the source's founding to unpack that one, though a source may come back by itself.

**Fix.** A move that the folder has as unfinished stays so while its source is silent, unless that is retired. So one folder gives no such order. A lost folder, a second folder or a rollback of both groups can still lead there.
Then `recover` goes on from all of the parcel, whether or not its source serves. The hash slots that had not moved on travel again at the next epoch. The target refuses the old parcel, so the source keeps it,
and the entry that brings a serving group into line now unpacks it, as a founding does.

**Cost.** The hash slots of a move cannot be moved again while its source is silent. A serving source whose parcel a plan counts on is out of line, and nobody serves those hash slots until it has had a `recover` of its own, which loses nothing.
That needs feature level 4. The random runs have no excuse for that state, so a rare seed with a lost or second folder may stop at it.

**Still open.** A source that serves, or comes back by itself, drops the parcel if every hash slot of it that is missing was to come back to that source, or has moved twice more.
The record then has a later epoch than the parcel's, so the recovered target gives a receipt, as it must after any move there and back. Counting on such a parcel is what failed in seed 83000067.
The plan therefore does not count on it in a source that serves, and lists the loss. If the source had no leader at the time, its own plan lists the loss later.

**Tests.** `sim.TestAMoveIsOpenWhileItsSourceIsSilentThoughItsTargetServes`, which has the cases of both seeds, `sim.TestAParcelThatIsPartlyOvertakenSurvivesARollbackOfBothItsGroups` and `sim.TestAServingSourceUnpacksTheParcelThatAPlanCountedOn`.
Each catches a mutant. None of these cases was run with real voters. `sim.TestOpenBugAServingSourceDropsTheOnlyCopyOfHashSlotsThatWereToComeBack` shows what is left.
