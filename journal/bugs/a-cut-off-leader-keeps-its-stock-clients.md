# A leader that was cut off kept its stock clients

**Found by** an independent tester of access and stock libraries (a model).

**How it showed.** Another voter led within 3 s, and redis-py 4 and node-redis saved nothing for all 40 s of the cut.

**Cause.** The old leader went on naming itself in its map, and kept its connections open.

**Fix.** A voter that its own map calls the leader, and that has heard from no other for two seconds, gives no map and closes the ordered connections that it has refused. Closing all of them also hit clients of a voter whose group had yet to start. Refusing and closing alone moved neither library. redis-py 4 tries the next voter only if the error has `CLUSTERDOWN` after its first word too. node-redis reloads its map only if it fails to connect again, so its greeting is now cut short.

**Test.** `frontend.TestALeaderThatIsCutOffSendsStockClientsAway`.
