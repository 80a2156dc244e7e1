# A learner starts from another history's log, and one disk stops a serving group

**Found by** the outside review of `6876a3c`.

**How it showed.** Copies of a group's disks had once been started apart, and had founded an era with the same number as the originals'. One copy was later restored over a slot's directory,
which kept its current seal. The voter was admitted, started Raft on the copy's log, and latched all five as forked.

**Cause.** A learner took a log for its era's by the era's number alone.

**Fix.** It compares the founding's ID with that of the roster which admits it. If they differ, or the log is of a later era, it sets the old files aside and waits for a snapshot.

**Cost.** None. A founding of the first release has no ID, and still matches any.

**Test.** `TestALearnerDoesNotStartFromTheLogOfARivalEra`.

**A second reader** reran the case that first showed it and 1,500 more random seeds, and read the fix for twins. None was found.
