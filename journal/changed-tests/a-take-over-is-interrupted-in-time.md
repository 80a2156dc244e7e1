# A take-over is interrupted before it can end

`TestStatusLeadsThroughACutBetweenTwoZonesAndAnInterruptedTakeOver` killed `site lose` once a look at the fleet showed a group with no record. That state lasts 0.3 s before the command recovers the group, and a look waits for the dark zone.
In one run of CI the command had recovered both groups by then. `status` rightly said so, and the test waited in vain for its advice on an outage.

It now kills the command when a voter logs that the witnesses refuse it, about 2 s earlier, and then requires the same state as before. No later check has changed. Nobody else has read this change.

`TestHelpAndVersion` looked for the heading `Commands:`, which went when the help was grouped by task. It now requires the first group's heading and command.
