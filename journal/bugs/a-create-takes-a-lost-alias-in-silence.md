# A create took a lost session's alias with no `ErrLost`

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** A client's session was lost in a recovery. Its next create with that alias, in another group, succeeded.

**Cause.** Only look-ups had the other groups' writes judged.

**Fix.** A write that takes an alias does so first. It waits for no other group, unless the alias's group has heard of a recovery there.

**Cost.** One more read, if some group to which the client has written has not answered it for a second. Such a write waits for a recovered group that the client cannot reach.

**Test.** `TestAWriteThatTakesALostSessionsAliasReportsTheLoss`.
