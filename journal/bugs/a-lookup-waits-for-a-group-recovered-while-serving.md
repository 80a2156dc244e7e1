# A look-up waits for a group that was once recovered while it served

**Found by** a developer or a reviewer, during the work on a related bug. No closer record was kept.

**How it showed.** A serving group was recovered after a rollback, and its aliases were repaired. A new client then wrote to it, and the group was killed. A `Lookup` of an unused alias of the other group waited out its deadline, and got `ErrUnavailable`.

**Cause.** A client that cannot reach a group asks the alias's group whether a recovery came after its writes, which is judged by their era. The recovery of a serving group begins no era, and is recorded with a number above the present one.
So later writes seem to have come before it, until the group's next era.

**Fix.** Once the group has given up its sessions, the command records the recovery again, with the era and the index that its leader has reached. A write after that index was not lost by it.
If the leader changes in that instant, the record has no index, and look-ups wait as before, which is the safe side.

**Cost.** One more write, and two more numbers in the record of a recovery, which only feature level 4 has.

**Tests.** `TestALookupDoesNotWaitForAGroupOverWritesFromAfterItWasRecoveredWhileItServed` and `session.TestARecoveryThatBeganNoEraLosesOnlyTheEntriesUpToItsIndex`.
