# The commands for sites waited for a group that a grow had yet to form

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A zone failed after a grow had published a group. `site lose` and `site return` timed out each time, and the site stayed lost.

**Cause.** They waited for every group in `fleet.toml` to serve.

**Fix.** They leave out a group or witness that neither the record of formed groups nor any host remembers.

**Cost.** `site status` leaves it out too. They still wait for a retired group that is being brought back, and in a folder with no such record.

**Test.** `TestNoCommandWaitsForAGroupThatHasYetToBeFormed`.
