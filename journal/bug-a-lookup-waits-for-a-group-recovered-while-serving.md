# A look-up waits for a group that was once recovered while it served

**How it showed.** A serving group was recovered after a rollback, and its aliases were repaired. A new client then wrote to it, and the group was killed. A `Lookup` of an unused alias of the other group waited out its deadline, and got `ErrUnavailable`.

**Cause.** A client that cannot reach a group asks the alias's group whether a recovery came after its writes, which is judged by their era. The recovery of a serving group begins no era, and is recorded with a number above the present one.
So later writes seem to have come before it, until the group's next era.

**Why it is open.** To tell them apart, the record would need a position in the log, which changes the format of snapshots and parcels. The present error is on the safe side. No fix was tried.

**Test.** `TestOpenBugALookupWaitsForAGroupThatWasOnceRecoveredWhileItServed`.
