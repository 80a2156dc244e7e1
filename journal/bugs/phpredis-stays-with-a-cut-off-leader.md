# phpredis stayed with a leader that was cut off

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** With timeouts of 5 s, phpredis got `CLUSTERDOWN` for all 30 s of a cut, while the majority served.

**Cause.** It connects again after a closed connection, and reloads no map after `CLUSTERDOWN`. So [withholding the map](a-cut-off-leader-keeps-its-stock-clients.md) does not move it.

**Fix.** During a spell of sending clients away, a former leader redirects a client that has given no name to each voter that it cannot hear, in turn. phpredis then left within 4 s. Libraries with names are left alone, since node-redis waits for ever for a voter that is down.

**Cost.** If the rest of the fleet is really down, such a client gets a failed connection in place of `CLUSTERDOWN`. In a fleet of one group that is the likelier case, so there nothing is redirected, and phpredis can still stay.

**Test.** `TestALeaderThatIsCutOffRedirectsClientsThatGiveNoName`.
