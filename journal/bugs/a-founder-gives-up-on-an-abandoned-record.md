# A founder gave up on an abandoned record

**Found by** seed 200022264 of `TestRandomWithWitnesses`, just before `ad449005`.

**How it showed.** A group had one record. An operator took its witness for dead, and recovered the group with a new record at the other. The first witness came back.
At the next restart every roll call was abandoned, with "the records do not allow this era", and the group neither served nor latched.

**Cause.** The abandoned record is a whole set by itself, and a founder judged the first whole set that it read. That witness was the quicker one every time. The coordinator had read both.

**Fix.** If a set does not admit a log that is of a later era than the set's, the founder waits for the witnesses that have yet to answer. That only puts off giving up, so it can lose nothing.

**Test.** `TestAFounderWaitsForItsOwnRecordThoughAnAbandonedOneIsReadFirst`, with a mutant.
