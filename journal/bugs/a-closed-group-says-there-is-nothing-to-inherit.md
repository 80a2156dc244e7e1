# A group that is closed to aliases says that there is nothing to inherit

**Found by** the audit.

**How it showed.** In [the audit](../runs/promises.md#bugs-that-the-runs-found), a transaction that passed an alias on got `REVOKED` during a `recover`, and the audit counted a lost write.

**Cause.** A closed group gave `REVOKED` to every write that adds an alias. That was intended and documented, and is right for a token, which the repair revokes.
But to `INHERIT` it means that the other session does not carry the alias, which was untrue, and it was remembered under the write's `ID`.
The run's logs were not kept, so that the group was closed is inferred from its faults. A unit test gets the same reply from a closed group.

**Fix.** Such a transaction gets `TRYAGAIN`, which is not remembered, and succeeds unchanged after the repair. The audit's rule is as it was.

**Cost.** A repeat of a transaction that was applied before the group closed waits for the repair too.

**Test.** `session.TestAClosedGroupListsNoAliasAndDelaysPassingOneOn`.
