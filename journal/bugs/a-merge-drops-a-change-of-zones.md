# A change of zones was dropped by a merge, and unseen by `status`

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** One side of a split moved a host to another zone, and `apply` put it back unasked. And after a corrected zone, `status` passed `placement` by the old one.

**Cause.** A host's zone was no item of a merge, and a voter read its zone only as it started.

**Fix.** It is an item, and a voter takes its zone from the present layout.

**Cost.** None.

**Test.** `TestAMergeKeepsAChangeOfZones` and `TestARunningVoterLearnsOfACorrectedZone`. The first fix lacked the second test, and a tester (a model) showed that a change of zones alone made no new layout.
