# A client of old voters adopted another fleet

**Found by** an independent tester of the clients (a model).

**How it showed.** A proxy began with voters that state no fleet's name. Another fleet had their addresses for a moment, and the proxy then refused its own, upgraded, until it was restarted. No release had this.

**Cause.** The client kept the first name that it heard, however long after `Dial`.

**Fix.** Only the first voter names the fleet. If it states no name, none is checked.

**Cost.** A client that began with voters of `85a9e87a` is no safer from a reused address than it was then, until it restarts.

**Test.** `identity.TestOnlyTheFirstVoterNamesTheFleet`.
