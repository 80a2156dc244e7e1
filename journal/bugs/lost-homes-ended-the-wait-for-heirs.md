# `site lose` of hosts whose heirs served ended the second zone's protection

**Found by** an independent tester (a model), at `07abe896`.

**How it showed.** Heirs held both far slots, and the operator marked their dead homes as lost. The first zone was then destroyed while the heirs were behind, and saved writes were lost.

**Cause.** `Config.FarSite` turned the wait off once every far home was lost, and did not count heirs.

**Fix.** It counts each address at which `muster up` would run the slot.

**Cost.** None that we know of. If an heir's host is in service, `site lose` has a host in that zone for a stand-in too.

**Test.** `TestNotesWaitForHeirsWhoseHomesAreLost`.
