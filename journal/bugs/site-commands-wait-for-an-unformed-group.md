# The commands for sites waited for a group that a grow had yet to form

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A zone failed after a grow had published a group. `site lose` and `site return` timed out each time, and the site stayed lost.

**Cause.** They waited for every group in `fleet.toml` to serve.

**Fix.** They leave out a group or witness that neither the record of formed groups nor any host remembers.
That missed a retired group which was being brought back, and a folder with no such record. So they also leave out a stopped group that has no open record, once every witness answers and other groups have all the hash slots.

**Cost.** `site status` leaves it out too.

**Test.** `TestNoCommandWaitsForAGroupThatHasYetToBeFormed`, `TestNoCommandWaitsForARetiredGroupThatAGrowHasYetToFormAgain`.
