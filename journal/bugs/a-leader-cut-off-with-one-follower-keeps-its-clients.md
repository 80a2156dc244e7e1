# A leader that was cut off with one follower kept its stock clients

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** The majority served after 0.6 s, and node-redis got `CLUSTERDOWN` for all 30 s of the cut.

**Cause.** A leader counted as cut off only if it heard nobody.

**Fix.** It does so if it hears no majority.

**What failed.** That follower's map still named the old leader, so a client that asked it next went back. A tester of the fix (a model) saw redis-py stay for all 30 s, and we saw node-redis do so. Now a follower gives no map if it has no leader, still hears the old one, hears no majority, and no other group answers it. In two runs, all seven clients left within 4 s.

**Cost.** If only those two voters of a whole fleet run, a new stock client gets its map only from the leader, between its spells.

**Test.** `TestALeaderThatIsCutOffWithOneFollowerSendsStockClientsAway`, `TestAFollowerThatIsCutOffWithItsLeaderGivesNoMap`.
