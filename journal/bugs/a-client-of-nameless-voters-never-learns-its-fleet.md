# A client that began on nameless voters never checked its fleet's name

**Found by** a reviewer (a model), by reading.

**How it showed.** After an upgrade from `85a9e87a` it would still follow a reused address into another fleet.

**Cause.** The first name that it heard might have been a stranger's, so it kept none.

**Fix.** It takes the name from a voter that is in the same era, with the same random founding, as a nameless one was.

**Cost.** None. If every group begins a new era during the upgrade, it stays without a name.

**Test.** `TestAnUpgradedVoterOfAKnownEraNamesTheFleet`.
