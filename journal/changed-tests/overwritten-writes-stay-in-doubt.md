# Overwritten writes stay in doubt

`TestADeposedLeaderLearnsWhichOfItsWritesCommitted` and `TestADeposedLeaderAnswersOnlyOnANoteOfItsSuccessorsTerm` required `MOVED` for an overwritten write. That answer was [the bug](../bugs/a-lossy-recover-applied-a-refused-write.md), so they require `UNKNOWN`. Their other checks are as they were. The mutant "not applied needs no receipt" broke a rule that is gone, and "an overwritten write is refused" takes its place.

The referee judged seed 740007332 wrongly, in two ways. Both concern only a write whose answer a confirmed plan has given up, and of which the surviving log has an attempt.

- It kept that write, as one with no answer, only if the lost answer was a success. It now keeps it after a failure too.
- It gave that write the fence of the lost answer. But the surviving attempt may be an earlier one, with another fence. It now tries both, and the write still takes effect at most once.

With both changes the seed passes at `edbca18c`. `TestTheClientsAreStillJudgedAfterALossyRecover` still passes.

**A second reader (a model) agrees, with one correction.** `MOVED` was wrong, and `UNKNOWN` is required just as exactly. But the first test had also checked that the redirect names another leader, and that went with it. It now sends a read too, and requires that of the read.
The referee is looser only where it must be. It keeps a failed write only if the surviving history, the founder's log or an adopted tail has its ID, since `history` is cut at each founding. Both fences are tried for one call, which is used up either way. The price is that such a write's fence goes unchecked, even where the told attempt is the one that survived.

## A later reading

A third model agrees, from reading. Only a write whose answer a confirmed plan has given up goes without the check of its fence, and no promise covers that answer.
That the referee ends its checks of events, aliases, searches and moved keys at a lossy `recover` is a blind spot, and stays one.
The simulated operator does not repair aliases, so the referee has nothing to hold them to. Tests with real processes cover that case: `cmd/muster/contest_test.go`, `test/movedloss_test.go` and the outside check's `lose-*`. They have far fewer interleavings.
