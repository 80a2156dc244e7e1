# Three tests that failed on a very crowded machine

All three failed once, under the race detector at a load average of about 300. In each the voters had done what the documents say.

- `TestAnUpgradeStopsAtABadFirstHostAndGoesOnWithAGoodBinary` counted four restarts, where the logs show the two that it had asked for. It took a voter that was slow to answer `status` for one that had restarted.
  It now waits until every voter that should run has answered, and requires the same counts.
- `TestCommandsWorkAsInRedis` went on using a connection after a `MOVED`, and that voter closed it on leading again. The end of a connection that has been refused now counts as that refusal, so the part is run again. Any other end still fails the test.
- `TestOutsidersAreRejected` changed a node's TLS settings while the node was starting to serve, which now copies them. It makes the same changes before the node starts.

A second reader checked these three by reading, and found them as strict. The counts of restarts are the same, and a voter that stays silent now fails the test where it could pass for a restarted one.
A part of the comparison with Redis is still run again only if the leader's role or term has changed, so a connection that a steady leader closes still fails it. The outsider is as willing as before, and the checks are the same.
