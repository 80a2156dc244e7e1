# A test copied a running fleet disk by disk, and failed now and then

**How it showed.** `TestTheClientNoticesARestoreOfTheWholeFleet` failed once, under the race detector. It restores every disk of two groups and expects them to serve, but group 0 latched:
another group held a mark of its entry 4, and its best log had only three entries.

**Found by** CI.

**Cause.** The voters were right, and the test was wrong. It copied the ten disks one after another while the fleet ran. An idle leader still commits an entry now and then.
If it did so after its own group's disks had been copied, the holders' copies had that entry's mark, and the restore was a rollback that a mark shows. A pause of three seconds between the two groups' copies brought about the same latch.

**Fix.** The test freezes all ten voters before it copies the first disk, so the copies are of one instant. With the same pause it then passed ten times of ten.
The other tests that restore a group together with its holders, and expect no latch, kill the voters before they copy.

**Cost.** None. [The test is as strict as before](../changed-tests/the-restore-of-a-whole-fleet.md).

**Test.** `test.TestTheClientNoticesARestoreOfTheWholeFleet`.

**A tester** ran it ten times under the race detector on a crowded machine, and it passed each time.
