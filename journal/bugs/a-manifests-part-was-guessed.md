# A manifest's part was guessed from its term

**Found by** an independent tester (a model), from two remarks in this journal.

**How it showed.** A refused copy of a claimant of release 6 became ready, once that claimant had been named, seated and killed. And a learner that was killed just after its seat was refused on its own disk, if another slot's files had arrived meanwhile.

**Cause.** On barred or foreign storage, a seal counts only if its writer has joined or promised there. No manifest said that its writer had joined, so a term was taken for a sign of it.
A claimant's manifest from release 6 has a term and should not count, and a learner's has none and should.

**Fix.** A learner's manifest has `joined`, and a term shows nothing. The like guess about an older build's trial is deleted too.

The first case can no longer be staged, since a claimant of release 6 is not seated. So only the mutant shows that half.

**Cost.** One field, which release 7 ignores. A learner of release 7 that is killed just after its seat, and then finds foreign files, is still refused until `muster replace`.

**Tests.** `TestAVoterRejoinsThoughForeignFilesCameBeforeItCouldStoreItsSeat`, and `TestACopyOfAProcessThatIsNamedAtOnceStaysRefused` with the mutant that lets a term count.
