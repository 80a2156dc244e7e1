# A slow move after a recover left listings stale

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A move that was made again took longer than `recover` waits. Anchors then got `STALE` until `muster move --finish`.

**Cause.** The target was founded with a deed that lacked those hash slots, and such a parcel brings none.

**Fix.** It keeps the deed for all that its records had shown.

**Cost.** Until the parcel has arrived, the target redirects those keys to the source.

**Test.** `TestRecoveriesOneByOneMakeAMoveAgain`.
