# `recover` emptied hash slots whose source still held their parcel

**Found by** the simulator's random runs.

**How it showed.** In seed 84600045 of `TestRandomMoves` a parcel was never delivered, and in seed 83000067 a group that had lost nothing was out of line. Both began alike.
A source fell silent while it held an installed parcel, the operator ordered one of its hash slots on, and the target lost its disks. The target's plan listed all the other hash slots as starting empty, though the source had their sessions.

**Cause.** There were three. The record took a move as finished once its target served, though its source was silent, and so allowed the later order. An install is whole, so that order made all of the parcel useless.
`recover` then went on from the parcel only for the hash slot that was to move on. And it expected the source's founding to unpack that one, though a source may come back by itself.

**Fix.** A move that the folder has as unfinished stays so while its source is silent, unless that is retired. So one folder gives no such order. A lost folder, a second folder or a rollback of both groups can still lead there.
Then `recover` goes on from all of the parcel, whether or not its source serves. The hash slots that had not moved on travel again at the next epoch. The target refuses the old parcel, so the source keeps it,
and the entry that brings a serving group into line now unpacks it, as a founding does.

**Cost.** The hash slots of a move cannot be moved again while its source is silent. A serving source whose parcel a plan counts on is out of line, and nobody serves those hash slots until it has had a `recover` of its own, which loses nothing.
That needs feature level 4. The simulated operator gives it that `recover`, as the plan tells a real one to (`sim.TestTheOperatorRecoversAServingSourceThatAPlanLeftOutOfLine`).

**An attempt that fell short.** At first the target was given the whole record. If that had later epochs than the parcel's, the target gave a receipt, and the source dropped the copy, as in seed 83000067.
And if the folder was lost between the two recoveries, the refused parcel counted as on its way for ever. Now the target is told only that the source has the parcel's epochs, and the record believes its proof of that.

That left a parcel whose own target is sound, and has passed the hash slots on. [Its source is now recovered first](a-source-drops-the-parcel-that-a-recover-counts-on.md).

**A second reader found that a plan which keeps an old copy could give a hash slot two owners.** A target that is latched on empty or old disks seems to lack the hash slots. If the source was recovered first, it served them again, and so would the target once its own disks were back.
The simulator reported `two-owners` when a sound target was made to look so, both for a serving source and for a founding. No operator had been asked about that group.
Such a plan now warns of every group outside it that has no leader, and is refused until that group serves or `--dead` names it. The cost is one more name in some plans. The simulated operator names only a group that has been destroyed, and waits for any other or recovers it first (`sim.TestTheOperatorKeepsNoOldCopyBesideASoundGroupWithNoLeader`).
`TestRecoverKeepsAnOvertakenParcelButNotBesideATargetThatMayComeBack` checks with real voters that the plan and its confirmation are refused and change nothing, and then that the two recoveries keep as many sessions as the parcel had.
By reading, a voter of `6876a3c` is never told to unpack a parcel, since that needs feature level 4. No mixed group was run.

**Tests.** `sim.TestAMoveIsOpenWhileItsSourceIsSilentThoughItsTargetServes`, which has the cases of both seeds, `sim.TestAParcelThatIsPartlyOvertakenSurvivesARollbackOfBothItsGroups` and `sim.TestAServingSourceUnpacksTheParcelThatAPlanCountedOn`.
Each catches a mutant.
