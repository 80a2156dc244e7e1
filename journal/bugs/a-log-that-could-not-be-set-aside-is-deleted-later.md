# A log that could not be set aside was deleted by the next restart

**Found by** one of the project's own tests or drills.

**How it showed.** A random test ran restores, restarts and reclaiming in one directory, and failed one of their operations. A restore was not permitted to rename the old subdirectory.
The next process was permitted, and deleted the log that an operator might have wanted back. It was not seen with real voters.

**Cause.** Since [such a subdirectory no longer costs a voter its seat](undeletable-file-costs-the-seat.md), pruning passes over it and succeeds. The voter then cleared its order to set logs aside, as if that had been done.

**Fix.** The order stays in the manifest while any subdirectory has been passed over, and so passes to the next process.

**Cost.** Until someone mends the permissions, as the voter's warning asks, each restart sets its predecessor's log aside too, which takes room.

**Tests.** `datadir.TestALogThatCouldNotBeSetAsideIsNotDeletedLater`, which fails without the fix, and `datadir.TestInterruptedRestoresKeepTheLogThatTheyGiveUp`, which found it and now passes 20,000 runs.
