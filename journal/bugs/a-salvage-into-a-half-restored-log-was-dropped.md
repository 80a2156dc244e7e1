# A salvage into a half-restored log was dropped

**Found by** a tester (a model), by reading. The simulator then showed it.

**How it showed.** A group's disks went back to the middle of a restore. The plan said "Salvaged", and named no copy as given up.

**Cause.** A store that a restore has closed takes neither a salvage nor a parcel's sessions, and gives no copy. The plan did not know that the log was closed.

**Fix.** The account of a log says so. Such a log is no copy and takes none, so the audit names every other copy of its hash slots, and the plan cannot be confirmed without `--give-up-copies`. It says to start the group on empty disks, which do take the copies.

The same tester found two things that a plan left unsaid. It now has a "Not used" line for each saved log that it neither takes from nor gives up, and a "No rollback" line if a copy raises the fleet's feature level.

**Left.** A voter of release 7 does not say that its log is closed.

**Tests.** `TestAHalfRestoredLogTakesNoCopyAndThePlanSaysSo` and `TestAPlanNamesAFileThatItDoesNotUseAndALevelThatItRaises`.
