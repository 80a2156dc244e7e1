# A recovered source's parcel brought no deed

**Found by** the author of a related fix (a model), by reading.

**How it showed.** A source was recovered with a move frozen, and its parcel arrived after `recover` had ended. The target's route lacked the hash slots, so listings got `STALE` until `move --finish`.

**Cause.** Records have no deeds, so a founding packed its parcels without any. Only a target that was recovered too got one in advance.

**Fix.** The grant of a recover has a deed for each target, as an ordered move does.

**Cost.** A new field in the grant, which only voters of level 6 are sent.

**Test.** `TestAParcelThatARecoveredSourceSendsBringsItsDeed`.
