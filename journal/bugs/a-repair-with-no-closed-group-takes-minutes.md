# A repair of aliases that found no group closed took over a minute

**Found by** the audit, in seeds 9201 and 9401.

**How it showed.** A `recover --aliases` that followed a finished repair was killed after 60 s.

**Cause.** `RevokeTokens` revokes tokens with one write to each group, but did so only if some group was closed. That was a leftover: the write needs feature level 4, and a closed group showed that the fleet had used that level already.
Every group now has it. Without the write, the repair reserves, revokes and releases a token for each pair of a hash slot and a group: 73,728 writes to repair one group of two.
If no session carried an alias, it revoked nothing, though the runbook says that it does.

**Fix.** The condition is gone. Only a stuck move still takes the slow way.

**Test.** `TestARepairThatFindsNoGroupClosedAlsoRevokesTokensInOneWriteAGroup`.
