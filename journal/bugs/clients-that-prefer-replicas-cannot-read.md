# Clients that prefer replicas could not read

**Found by** recreating public reports about Redis clients, on real processes.

**How it showed.** ioredis with `scaleReads: "slave"` failed every read, and phpredis hung.

**Cause.** Followers were listed as replicas and accepted `READONLY`, but redirected every read. Both libraries then chose a replica again.

**Fix.** Followers [relay such reads](../relayed-reads.md) to their leader.

**Tests.** `stock.TestEveryLibraryMayPreferReplicas` and `stock.TestReadsFromFollowersAreLinearizableThroughFaults`.
