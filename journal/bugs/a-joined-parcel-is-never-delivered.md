# A parcel that joined two moves was never delivered, if its target had only one of them

**Found by** the simulator's random runs.

**How it showed.** After [the fix for seed 89003243](an-uncommitted-install-finishes-a-move-from-a-lost-source.md) of `TestRandomMoves`, that seed failed in another way. The recovered source held a parcel for ever, and nobody served some of its hash slots.
By reading, the same could happen before, when a rolled-back source was recovered beside a target that was silent or had no leader.

**Cause.** Deeds do not say where one move ends, so a merged record may join several. A target took a parcel only if it lacked all of its hash slots, and had no pieces of another move of any of them.

**Fix.** At feature level 4 a target also takes a parcel if it owns some of its hash slots at the parcel's epochs. It unpacks only the others, so its own later writes stand.
Pieces that it has from the same source, of another move of those hash slots, give way. Splitting the move in the record was considered instead, but a lost folder leaves nothing to split it by.

**Cost.** The target's log must be at level 4. A parcel from a source whose `recover` may have lost writes raises it by itself. `spec/move.pml` does not model this rule.

**Test.** `sim.TestATargetTakesTheRestOfAParcelOfWhichItHasAPart`, which fails without the fix.

**A second reader** could not break it. `session.TestAJoinedParcelChangesNothingInTheHashSlotsThatHaveArrived` installs such a parcel over many entries, among writes and with a snapshot after each.
No session or forgotten ID comes back, the missing sessions, reservations and IDs all arrive, and below level 4 the target answers as before.
