# A token that anyone can compute gave one alias to two sessions

**Found by** the outside review of `6876a3c`.

**How it showed.** A writer computed the first release's unkeyed checksum, and created a session with an alias that another carried.

**Cause.** Such tokens were accepted for any write, though they were kept only so that a write repeated across an upgrade gets its first reply.

**Fix.** A write with such a token is only recalled: it gets the reply that is remembered for its ID, or else `REVOKED`. That holds in `SESSION.ATOMIC` and in a transaction too.

**Cost.** During an upgrade from the first release, an old leader's tokens add no alias in a group with a new leader. Clients reserve again until the alias's group is upgraded too.

**A second reader** read the change and reran the case that first showed the bug, and found no fault.

**Test.** `frontend.TestATokenThatAnyoneCanComputeAddsNoAlias`
