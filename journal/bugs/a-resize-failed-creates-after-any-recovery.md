# A resize failed creates in a fleet that had ever been recovered

**Found by** a tester (a model), in a grow of a million sessions that followed a lossy `recover`.

**How it showed.** With no fault, about 2% of the Go client's creates with aliases got `ErrUnavailable` at once: "it has been recovered, and may have lost the session". It was enough that an empty fleet had once been recovered, before the client started. Nothing was lost.

**Cause.** After a move, such a write waits for a probe of each group that has been recovered. The next parcel changed the probe's anchor, and the client gave the probe's `STALE` to the caller as a failure.

**Fix.** The client fetches the map and probes again. That was made for [another bug](a-write-takes-a-lost-alias-after-a-move.md#two-moves), minutes before this one was found. The tester's script then failed none of 44,000 writes that way, in four runs.

**Test.** `TestWritesThatTakeAliasesOutlastMovesInAFleetThatWasOnceRecovered`. Without the fix it failed in four runs of four. Earlier forms with few parcels failed in one of three, or never.
