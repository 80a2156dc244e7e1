# A record that was made late founded a second era

**Found by** an independent tester of suspected losses (a model), at `85a9e87a`.

**How it showed.** A group had lost both records, and each half of it was recovered while its links to the witnesses flapped. Both halves confirmed writes of one key. Nobody had been named as dead.

**Cause.** The first founder made one record and stalled. The second took that one, and took the other for lost. The first then made the other, and trusted its old reading of the one that had been taken.

**Fix.** A founder whose set is not whole reads every witness again after its last change. Each rival writes and then reads, so at least one sees the other, and gives up. `spec/rivals.pml` checks the rule.

**Cost.** One more round trip to the witnesses in a form, and in a recover that lacks a record.

**What else was tried.** The review proposed to create one record only, and let the leader join the second. That was not built: it changes every form, and leaves a new group on one witness for a while.

**Test.** `TestARecordThatIsMadeLateFoundsNoSecondEra`.

The tester's script required that the second half be founded, which it no longer is. A copy that goes on regardless passes.
