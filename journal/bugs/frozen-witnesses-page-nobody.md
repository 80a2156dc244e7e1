# Frozen witnesses stopped every group, and nobody was paged

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With both witnesses paused, writes got `CLUSTERDOWN`, and all links still counted as reachable after 150 s.

**Cause.** The alerts took an open connection for a live witness.

**Fix.** Voters export `muster_witness_unanswered_seconds`. The alerts count a witness as lost to a group whose leader has asked it in vain for five seconds.

**Cost.** Two more series for each data voter.

**Test.** `TestFrozenWitnessesPage`.
