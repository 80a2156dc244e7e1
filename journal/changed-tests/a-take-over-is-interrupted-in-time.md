# A take-over is interrupted before it can end

`TestStatusLeadsThroughACutBetweenTwoZonesAndAnInterruptedTakeOver` killed `site lose` once a look at the fleet showed a group with no record. That state lasts 0.3 s before the command recovers the group, and a look waits for the dark zone.
In one run of CI the command had recovered both groups by then. `status` rightly said so, and the test waited in vain for its advice on an outage.

It now kills the command when a voter logs that the witnesses refuse it, about 2 s earlier, and then requires the same state as before. No later check has changed.

`TestHelpAndVersion` looked for the heading `Commands:`, which went when the help was grouped by task. It now requires the first group's heading and command.

**Second reading,** by a model that did not write these, and ran neither test. Both are as strict as before.
A group must still lack its records, and now after the kill, so a kill that comes too early fails the test. The kill no longer lands by chance in the recovery of the groups, which the test never required.
