# Writes that were saved while no holder stored marks could be lost unnoticed, without bound

**Found by** the outside review of `6876a3c`.

**How it showed.** The holders were down, or UDP was blocked. A group went on saving writes, and was later rolled back over them. The holders were back by then, nothing latched, and `status` said "healthy".

**Cause.** No request depended on a mark, however old the last one was. `status --wait` and the alerts ignored that too.

**Fix.** A leader counts the seconds for which a mark has been awaited and none stored, and at ten it refuses writes. Reads go on. Two voters of either of two neighbouring groups are enough, so in a fleet of three or more groups one group's outage stops no other.
The leader tells its followers the count, so a change of leader does not begin it again. At six it passes leadership on, since its own network or keys may be at fault.
The check `marks` and the alert `MusterMarksNotStored` report it, also with `unmarked_writes = "allow"`.

**Cost.** In a fleet of two groups, one's outage stops the other's writes after ten seconds. So does blocked UDP in any fleet, and so can a change of keys that reaches hosts more than ten seconds apart. Leadership moves now and then meanwhile.
An idle leader sends two more datagrams every three seconds. `Hello` has a new field, which older builds ignore.

**Since then.** Writes have come to [wait for their marks](a-rollback-over-the-last-second-went-unnoticed.md). They do so [in a fleet of two groups too](a-fleet-of-two-saved-unmarked-writes.md), so none is saved in those ten seconds. The count now only decides when writes get `CLUSTERDOWN` and log time stops. A roll call begins it again, and so do five seconds without a leader, and a leader that lasts for less than a second.

**What failed.** Each leader first tried for a fixed two seconds. With holders that took four to answer, leadership went round for ever and no receipt found its leader. Each now tries for longer than the last.

**Tests.** `TestWritesAreRefusedWhileNoMarkIsStored`, `TestWritesGoOnWhileSomeNeighbourStoresTheMarks`, `TestOneGroupsOutageStopsNoOthersWritesInAFleetOfThree`, `TestAGroupWhoseMarksAreNotStoredIsUnhealthyAndRefusesWrites` and `TestMarksThatAreNotStoredPage`.

**A second reader** found that [each new leader saved some writes](a-new-leader-saves-unmarked-writes.md), and that [`upgrade` and `move` did not look at the marks](commands-begin-though-no-mark-is-stored.md). Both are fixed.
In a fleet of three groups, new keys for routes, and for hints, reached its five hosts 25 s apart. Leadership moved twice, no write was refused, and the slowest took 0.1 s. What is left of the cost is [an open bug](one-groups-fault-reaches-another.md).

**Obsolete.** Marks, and these tests, were deleted when [witnesses](../witnesses.md) replaced them.
