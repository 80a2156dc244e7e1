# The audit did not judge a session that had a write with no outcome

**Found by** the audit.

**How it showed.** Two runs reported hundreds of breaches of "every reply is a documented one". Each was a session with a write whose outcome nobody had learned.
None of those sessions was checked any further, so a lost write in one would have gone unseen. The logs did not say why the Go client had given up.

**Cause.** The checker ordered a session's writes by their versions, and such a write has none. It also took every such write for a breach, though the documents allow `ErrUnknown`,
and though the audit itself cuts writes short when it abandons a fleet.

**Fix.** Such a write may have taken effect once, at any time after it was sent, or never. The checker searches for the fewest of them that account for the versions that clients saw, and judges the result as it does any other history (`tools/audit/check_doubts.go`).
A write whose every attempt was turned away must leave no trace.

Each `ErrUnknown` now goes to the fleet's `unknown.log`, with its cause, and the summary counts the causes. It is a breach unless the call was a write, and its context had ended, its ID's time had run out, or a loss was reported with it.

So that every run reaches this, one in eight of the Go client's hurried writes is no longer repeated after `ErrUnknown`. In a first run, 685 stayed in doubt, 286 of them were seen to take effect, and no session was accused.

**Cost.** None for sessions without such a write, which take the old path.

**What failed.** The first search accused a few of 30,000 honest histories from a small model. It had forgotten which writes each guess had used up, and had placed an unseen write earlier than it needed to. It now accuses none of them.

**A second fix.** Each null or failed condition was judged alone, so one write in doubt could account for two answers that contradict each other. [A second reader](../changed-tests/the-audits-writes-with-no-outcome.md) measured that the checker missed 3% of forged histories.
It now also requires one order in which all of a session's answers fit (`tools/audit/check_order.go`). Compared with an exhaustive search, it accused none of 400,000 honest histories, and caught 137,265 of 137,267 forged ones.
The other two do have an order: the forgery had made a call quote a fence before any client had seen it, which the search does not allow for. `audit.TestTheCheckerAgreesWithAnExhaustiveSearch` repeats a part of that comparison.

**Tests.** `audit.TestASessionWithAWriteInDoubtIsStillJudged`, `audit.TestAWriteInDoubtMayOrMayNotHaveHappened`, `audit.TestWritesInDoubtCauseNoFalseAccusationAndHideNoLoss`, `audit.TestTheCheckerAgreesWithAnExhaustiveSearch` and `audit.TestErrUnknownNeedsADocumentedCause`.
