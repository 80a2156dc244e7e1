# A slow move after a recover left listings stale

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A move that was made again took longer than `recover` waits. Anchors then got `STALE` until `muster move --finish`.

**Cause.** The target was founded with a deed that lacked those hash slots, and such a parcel brings none.

**Fix.** It keeps the deed for all that its records had shown.

**What failed.** At first a store with no moved hash slot ignored that deed, as only the tester's script showed.

**Cost.** Until the parcel has arrived, clients ask the target for those keys in vain, and not the source.

**Test.** `TestATargetsRouteHasAMoveThatWasMadeAgainWithNoFurtherCommand`.
