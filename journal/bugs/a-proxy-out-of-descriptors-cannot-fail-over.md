# A proxy that was out of descriptors could not follow a failover

**Found by** two independent testers, of assumptions about Linux and of ordinary trouble (both models).

**How it showed.** With 1,024 open files and 1,100 connections, every write after a change of leader got `ERR not applied: ... too many open files`.

**Cause.** The proxy and the gateway ignored that limit.

**Fix.** They keep a voter's reserve, and five more descriptors for each group. They log the lower bound, and refuse to start if nothing is left.

**Cost.** With 1,024 open files, they take about 500 connections.

**Test.** `programs.TestAProxyWithFewDescriptorsRefusesACrowdAndFollowsAFailover`.
