# A failover takes no connection, whoever wins

`client.TestAFailoverNeedsNoNewConnectionToTheNewLeader` waited for a failover that the one follower with a spare connection won. There is now a spare to [every follower](../spare-connections.md),
so the test freezes the most preferred one together with the leader, and accepts no dial to whichever wins. It did not yet fail with the old client: see [the review](a-review-up-to-962f290.md).
