# One certificate can use up a group's terms, and then `recover` never works again

**Found by** the outside review of `6876a3c`.

**How it showed.** A review sent voters without a leader a `Prepare` with term 2^64-1. They stored it, and neither a restart nor `recover` brought the group back.

**Cause.** A promise took any term on one caller's word, and the next term wrapped around.

**Fix.** A voter drops any message with a term above 2^62 plus the wall clock in microseconds, unless an operator signed it ([which has a bound too](an-impostor-chooses-the-term-of-an-operators-order.md)). That covers `Prepare`, `Answer`, snapshots and Raft.
A term of 2^63 or more that an older build has stored in a manifest is ignored.

**Rejected.** A fixed ceiling: a thief would send exactly that term, and every later roll call would need an operator. A bound relative to the voter's own term can be climbed in steps.

**Cost.** None for a group that is not attacked. In one that was taken to the ceiling, a voter whose clock is behind hears nothing until its clock has caught up.
A log in which an older build has already written a term above the ceiling is not mended.

**Tests.** `TestOneCertificateCannotUseUpTheTerms` and `TestABallotThatAnOlderBuildStoredUncheckedIsIgnored`.

**A second reader** read the fix and ran the review's own case again, which no longer shows the bug.

**Such a log** is now refused by name: each voter's status gives the term, and says to restore a backup. Terms must never fall within a log, so unlike a manifest's term this one cannot just be ignored.
No upgrade can meet it any more, since [the way here leads through 939c3e24](../no-older-builds.md), which neither writes such a term nor serves with one. Test: `TestALogWithATermAboveTheCeilingIsRefusedByName`.
