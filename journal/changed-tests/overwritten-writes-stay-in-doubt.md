# Overwritten writes stay in doubt

`TestADeposedLeaderLearnsWhichOfItsWritesCommitted` and `TestADeposedLeaderAnswersOnlyOnANoteOfItsSuccessorsTerm` required `MOVED` for an overwritten write. That answer was [the bug](../bugs/a-lossy-recover-applied-a-refused-write.md), so they require `UNKNOWN`. Their other checks are as they were. The mutant "not applied needs no receipt" broke a rule that is gone, and "an overwritten write is refused" takes its place.

The referee judged seed 740007332 wrongly, in two ways. Both concern only a write whose answer a confirmed plan has given up, and of which the surviving log has an attempt.

- It kept that write, as one with no answer, only if the lost answer was a success. It now keeps it after a failure too.
- It gave that write the fence of the lost answer. But the surviving attempt may be an earlier one, with another fence. It now tries both, and the write still takes effect at most once.

With both changes the seed passes at `edbca18c`. `TestTheClientsAreStillJudgedAfterALossyRecover` still passes. No second reader has checked this yet.
