# `replace --all` succeeded without having heard a group

**Found by** a trial of every command under faults.

**How it showed.** Two voters were refused, and the power was cut as the command began. It printed "Replaced 0 refused voters" and the fleet's problems, and exited with 0. A script would have gone on, with both voters still refused.

**Cause.** It skipped every group that did not serve, and did not count that as a failure.

**Fix.** It gives such a group five seconds, for an election. It then fails and names the group, having mended the others.

**Cost.** Five seconds, if a group is down.

**Test.** `TestReplaceAllFailsIfAGroupCannotSeatAnyone`.

A second reader found no fault in the fix by reading. All groups share the five seconds, so many that are down cost no more than one.
