# A record that had missed a shrink brought its group back

**Found by** reading.

**How it showed.** A witness is silent during a shrink, so it keeps an open record of the retired group. At any later time the other witness loses its records.
The census then said that the group was in use, and that its old hash slots had two owners. That refuses moves, resizes and backups.

**Cause.** Only the closed record outweighed the open one, and nothing replaces a closed record.

**Fix.** A record whose partner is lost or silent may be stale, so its claims yield to any later epoch. If its group is out of service and is left with nothing, that counts as retired.

To grow into that group again took `muster recover`, until [a later fix](an-unfinished-shrink-holds-up-a-grow.md).

**Test.** `TestARecordThatMissedAShrinkDoesNotBringItsGroupBack`.
