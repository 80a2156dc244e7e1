# A recovered target waited for a parcel that nobody would send

**How it showed.** In seed 84000561 of `TestRandomMoves`, a move's target was rolled back to the parcel's first pieces, and its source lost all its disks. The target was recovered, and then the source.
Neither plan listed the loss, and nobody served the hash slots until a third `recover`, which did list it.

**Cause.** The pieces made the move count as unfinished, so the target's plan expected the source to send an empty parcel. But the founding discarded the pieces. The source's plan then took the move for finished, and sent nothing.

**Fix.** If the source has forgotten a move, pieces keep it open only in a target that serves. Any other target's own plan lists the hash slots as starting empty, unless some group has a copy.

**Cost.** None is known.

**Test.** `sim.TestATargetIsNotLeftWaitingForAParcelThatItsSourceHasLost`, which fails without the fix.
