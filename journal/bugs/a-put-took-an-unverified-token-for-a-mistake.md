# A put took a token that it could not verify for a mistake

**Found by** [a review of searches and events](../runs/searches-and-events.md), by reading and then with redis-cli.

**How it showed.** `SESSION.PUT` answered `ERR` where other writes answer `REVOKED`. So a Go `Put` with a lookup, made while `hints.key` changes, would be rejected and not reserve again.

**Cause.** Only the kinds that can be part of a `SESSION.ATOMIC` had that rule.

**Fix.** A put answers `NEEDS`. That promises nothing about other attempts, so it needs no entry in the log.

**Test.** `TestALookupLastsAsLongAsItsValue`.
