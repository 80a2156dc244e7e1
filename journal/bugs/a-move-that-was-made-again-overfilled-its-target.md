# A move that was made again overfilled its target

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A `recover` put 210 MiB into a group with `max_store_mib = 64`.

**Cause.** A target cannot refuse a parcel, and unlike `move`, this plan checked no room.

**Fix.** The plan adds up the target's log and its parcels. Past the folder's limit it leaves that group out, with the later stages, and says how much it would hold. The sources keep the parcels.

**Cost.** The target stays latched until the operator has raised the limit. The estimate leaves out replies and events.

**Test.** `TestNoMoveIsMadeAgainIntoAGroupThatHasNoRoom`.
