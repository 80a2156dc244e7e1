# A listing across a lossy recovery skipped sessions

**Found by** an independent tester of backups (a model).

**How it showed.** A search that went on after a rollback ended well with 149 of 200 keys.

**Cause.** An older log has keys in other rows, and only a restore changed the cursors' tag.

**Fix.** A recovery that may lose writes takes the next number, as a restore does, and the tag no longer needs a restore's floor.

**Test.** `session.TestACursorFromBeforeALossyRecoveryIsRefused`, `sim.TestALossyRecoverTellsConsumersThatTheyHaveMissedEvents`.
