# A host could be named like another's zone

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `host add east@west` was accepted, and `site drain east` then meant both that host and the zone.

**Cause.** Hosts and zones share one list of sites, and nothing compared their names.

**Fix.** New hosts are refused if they would cause such a clash.

**Cost.** None.

**Test.** `TestNoNameMeansBothAHostAndAZone`.
