# Idle connections shut the gateway

**Found by** an independent tester of ordinary trouble (a model).

**How it showed.** One function leaked 4,096 idle connections. A new caller then got nothing for 90 s, and nothing was logged.

**Cause.** At its limit the listener stopped accepting.

**Fix.** The longest idle connection of the host that has most is closed, logged and counted. If all are busy, the newcomer is served one request.

**Cost.** A request that crosses that close is lost with its connection.

**Test.** `web.TestAnIdleConnectionOfTheHostWithMostMakesWay`. The tester's script sent a host name that is now refused, so it was rerun with `localhost`.
