# Above 20 groups, a change of leader broke Lettuce and phpredis

**Found by** recreating public reports about Redis clients, on real processes.

**How it showed.** At 21 groups, Lettuce 6.3.2 failed every call to a group whose leader had changed, and phpredis 5.3.7 died of SIGSEGV.

**Cause.** A large fleet's map had only leaders. Lettuce 6 refuses a redirect to a node that its map lacks. phpredis looks for that node among the old master's replicas, and follows a null pointer if there are none.

**Listing all voters for everyone is not cheap.** By its source, rueidis would then wait up to 30 s before it reloads a map of 400 groups, where it waits up to 11. And Lettuce asks every node that it is told of for the whole map.
We ran Lettuce 6.3.2, built from source without its optional metrics and io_uring, against a stand-in for 2,000 voters that gave each kind of map and then redirected. Each row is one run, on three shared cores.

| who lists the followers | Lettuce's sources | start | peak memory | maps sent | follows a redirect |
|---|---|--:|--:|--:|---|
| nobody | every node (default) | 15.9 s | 1,063 MiB | 14 MiB | no |
| every voter | every node | over 50 s | | 447 MiB | |
| **three leaders** | every node | 16.5 s | 888 MiB | 15 MiB | yes |
| every voter | its seeds | 1.9 s | 194 MiB | under 1 MiB | yes |
| **three leaders** | its seeds | 1.9 s | 187 MiB | under 1 MiB | no |

**Fix.** A client that has named no library, or Lettuce below 7, gets every voter. The others, which all followed a redirect to a stranger, get the short map as before.
Above 40 groups, only the last three groups' leaders give Lettuce the long one. It keeps the map with the most healthy nodes, and those leaders are unlikely to be its seeds.
Listing one follower would not do for phpredis: by its source, a second redirect to a stranger would crash it.

**Cost.** Above 40 groups, a Lettuce 6 that asks only its seeds still needs `validateClusterNodeMembership(false)`. One that refreshes from every node now knows five times as many, so by arithmetic each refresh costs five times its start.
The documents advise both settings. Lettuce is in no registry that CI reaches, so only its greeting is tested there. By hand it followed a new leader among 21 real groups, with and without adaptive refresh.

`CLUSTER SHARDS` also lacked `tls-port`, and called a dead follower `online`. Only a group's leader hears from its followers, so only its reply says `fail`.

**Tests.** `stock.TestEveryLibraryFollowsANewLeaderAmongTwentyOneGroups`, `frontend.TestFollowersAreListedForTheLibrariesThatNeedThem` and `frontend.TestClusterShardsHasTheTLSPortAndTheLeadersViewOfHealth`.
