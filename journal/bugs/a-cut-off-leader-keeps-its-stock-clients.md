# A leader that was cut off kept its stock clients

**Found by** an independent tester of access and stock libraries (a model).

**How it showed.** Another voter led within 3 s, and redis-py 4 and node-redis saved nothing for all 40 s of the cut.

**Cause.** The old leader went on naming itself in its map, and kept its connections open.

**Fix.** A voter that its own map calls the leader, and that has heard from no other for two seconds, gives no map and closes the ordered connections that it has refused. Closing all of them also hit clients of a voter whose group had yet to start. Refusing and closing alone moved neither library. redis-py 4 tries the next voter only if the error has `CLUSTERDOWN` after its first word too. node-redis reloads its map only if it fails to connect again, so its greeting is now cut short.

**What failed.** At first the voter sent clients away for as long as it was alone. A second tester (a model) killed four followers, so that there was no successor, and new programs could not reach the healthy groups: node-redis waits for every master's greeting, and others had only this voter to ask. The Go client was meant to be exempt, but its first connection is not unordered. It is now known by its first two commands. Stock clients are sent away for 2 s, and again only when one is refused after a rest of 3 s. A single spell would have stranded a client that was idle during it.

**Cost.** A stock client that was idle during the first spell took 5 s to reach the successor. A new one that starts during a spell [was still sent away](a-lone-leader-turns-new-programs-away.md).

**Test.** `frontend.TestALeaderThatIsCutOffSendsStockClientsAway`, `frontend.TestALoneLeaderLetsNewProgramsStart`, `frontend.TestALoneLeaderAlwaysGivesTheGoClientItsMap`.
