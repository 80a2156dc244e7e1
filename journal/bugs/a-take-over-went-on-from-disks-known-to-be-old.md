# A take-over went on from disks that were known to be old

**Found by** an independent tester (a model), which saw it once.

**How it showed.** The second zone was lost, and the witnesses had forgotten their records. All three disks of a group in the first zone were then swapped for older ones, under running processes.
The plan of `site lose` said that a voter had restarted, so that nothing showed whether writes were missing. Once confirmed, it went on without them.

**Cause.** The voters' memories counted only in favour of a log. One that proved entries to be missing counted as no evidence at all.

**Fix.** A plan says whether some process remembers storing more than the best log has. `site lose` then leaves that group stopped, until its disks return or `recover` has shown the loss.

**Cost.** None for a group on its own disks.

**Tests.** `TestAVoterThatRemembersMoreThanItsDiskHasContradictsThePlan` and `TestATakeOverLeavesAGroupStoppedIfAVoterRemembersMore`.
