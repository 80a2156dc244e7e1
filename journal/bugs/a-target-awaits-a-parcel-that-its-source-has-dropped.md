# A target awaits a parcel that its source has dropped

**Found by** seed 260 of `TestRandomMoves`, and again by seed 880000272 of `TestRandomMovesWithEvents`. A model read both. The same scenario fails at `edbca18c`.

**How it shows.** No group serves the hash slots of a finished move, and `move --finish` never ends. Their sessions went with the target's disks, so nothing more is lost.

**Cause,** from the trace and by reading. Both groups had dropped the record that survives, and the source's still shows the parcel as frozen. So the target is founded to await it.
The source's log has dropped the parcel, and the log counts as later. `Census.returns` would give the hash slots back, but not if a record shows the move. `sendAgainToPledged` would send an empty parcel, but only to a pledged target, and only for a move that no record shows.

**Fix.** The source keeps frozen whatever its surviving record shows as frozen, if the target's whole records or its pledge lack it (`keepAwaitedFrozen`). The parcel is empty unless the plan has a copy for it, and the plan says so.
That is safe even if the target's record was only read too early: a target that has the hash slots confirms a parcel unread. `spec/pledge.pml` has the stale record, and finds the hash slot without an owner if the rule is left out.

**Cost.** In that rare race, the plan says that hash slots start empty which the target has.

**Test.** `TestATargetThatIsRecoveredBeforeItsSourceGetsTheParcelThatItAwaits`.
