# A recover that lost writes broke the aliases of sessions in other groups

**How it showed.** The recovered group had lost a reservation, so a look-up missed a live session of an intact group, and a second session could take its alias.
Or it brought back a deleted session whose alias had passed on, and both carried it for good. The plan mentioned neither.

**Cause.** An alias's invariant spans two groups, and `recover` reconciled only hash slots.

**Fix.** If the plan may lose writes, it warns of aliases, and the command ends with a repair (`internal/operate/aliases`). That is an ordinary client:

1. It revokes a new token for each pair of a hash slot and a group of which either may have gone back. No earlier token can add an alias after that.
2. It lists the fleet's sessions, and reserves again each alias that has to do with those hash slots.
3. Where two sessions carry one alias, it takes it from the one that has come back, or else from the one that came second, and prints that.

`recover --aliases` runs the repair alone, for when a group was down or the command was stopped.

**Cost.** A lossy recover of one group now lists every session of the fleet, and makes about 100,000 small writes, or half of that in a fleet of one group. It was not timed on a large fleet.
Those writes took about 40 s under the race detector on two cores, so a fleet in which no session carries an alias is spared them. A token for its very first alias is then not revoked.
Each recovered group then keeps a revoked number for all 16,384 hash slots, as after a restore. A client that holds a token must reserve again. No format changed.

**What is still open.** The group serves before the repair has run, so both symptoms can show meanwhile. We weighed keeping it closed to alias commands until then, and did not build that.
It needs a new replicated state, and a way for the repair to pass. Any group that is down would then keep the recovered one closed, though its sessions are sound.
The simulator has no such command, so it still suspends its check of aliases after a recovery that loses writes, with its other checks of what clients see.

**Tests.** `test.TestAfterALossyRecoverEachAliasIsOnOneSessionThatALookupFinds`, `test.TestOpenBugALookupMissesASessionUntilARecoverHasRepairedTheAliases`
