# A target awaits a parcel that its source has dropped

**Open.** Found by seed 260 of `TestRandomMoves`, and read by a model. The same scenario fails at `edbca18c`.

**How it shows.** No group serves the hash slots of a finished move, and `move --finish` never ends. Their sessions went with the target's disks, so nothing more is lost.

**Cause,** from the trace and by reading. Both groups had dropped the record that survives, and the source's still shows the parcel as frozen. So the target is founded to await it.
The source's log has dropped the parcel, and the log counts as later. `Census.returns` would give the hash slots back, but not if a record shows the move. `sendAgainToPledged` would send an empty parcel, but only to a pledged target, and only for a move that no record shows.

**A likely fix.** The source keeps frozen whatever its surviving record shows as frozen, if the target's whole records still await it. We did not build that: it changes how owners are inferred, so it needs `spec/pledge.pml` and thousands of seeds.

**Remedy.** Whole records decide a group's hash slots, so another `recover` by itself changes nothing. If the target loses a record while it is stopped, its hash slots are inferred again, now from the source's whole records.
The test does that, and checks that the target keeps a write to another hash slot. There the witness gets empty disks. The remedy has not been run on real processes.

**Test.** `TestOpenBugATargetThatIsRecoveredBeforeItsSourceAwaitsAParcelForEver`.
