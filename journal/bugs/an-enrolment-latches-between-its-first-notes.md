# A group latched if it stopped between its records' first notes

**Found by** the author of enrolment.

**How it showed.** A power cut came when one of a newly enrolled group's records had had a note, and the other had not. The group latched, saying that a witness had lost its record.

**Cause.** An enrolment makes records with empty lists, so the two did not list one another.

**Fix.** A record with no list goes with a partner that lists it. The partner cannot be stale: it could have been dropped only by a note to the other, which would have filled that list.
[witness.pml](../../spec/witness.pml) has the rule, and no longer excuses this latch.

**Test.** `TestAGroupThatStopsBetweenItsRecordsFirstNotesRestartsByItself`.
