# A leader that was cut off with one follower kept its stock clients

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** The majority served after 0.6 s, and node-redis got `CLUSTERDOWN` for all 30 s of the cut.

**Cause.** A leader counted as cut off only if it heard nobody.

**Fix.** It does so if it hears no majority.

**Cost.** That follower's map still names the old leader.

**Test.** `TestALeaderThatIsCutOffWithOneFollowerSendsStockClientsAway`.
