# A restarted voter gave the fleet's first map

**Found by** an independent tester of access and stock libraries (a model).

**How it showed.** After a grow, redis-py's scan ended well with 99 of 300 keys. After a shrink and a power cut, node-redis waited for a retired group for ever.

**Cause.** A voter starts from the groups of `muster init`, and served that map until gossip had corrected it.

**Fix.** A scan is whole if every group that owns anything is listed. So a request for the map waits until the owners are the groups that run, or the voter has had a leader for two seconds, as a group may really own nothing. After three seconds it gets `CLUSTERDOWN`.

node-redis still hangs if a map names a leader that is down before it has ever connected there. `minimizeConnections` was tried, and did not help: the library reloads its map only for a connection that has once been ready.

**Cost.** While a group owns nothing, a voter that starts gives stock clients no map for two seconds.

**Test.** `frontend.TestARestartedVoterGivesNoMapThatLacksAGroup`.
