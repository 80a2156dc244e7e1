# The audit's writes with no outcome

`TestTheCheckerCatchesDoctoredHistories` had the case "a write with no outcome", which had to break "every reply is a documented one". The audit then left that session unjudged.
The documents allow a write to end in `ErrUnknown`, so the audit [now judges the session](../bugs/the-audit-skips-sessions-in-doubt.md), and fails on an `ErrUnknown` that has no documented cause.
The same forged record must still be caught, now as a write that was turned away and yet is seen. An undocumented reply still breaks the rule when it arrives. Writes that the audit cuts short by abandoning a fleet no longer break it, but the missed limit that caused that has already failed the run.

A second reader, who wrote none of it, read that change and two later ones: one in eight of the Go client's hurried writes now stays in doubt, and a transaction's repeat is no longer compared with a first attempt that had no outcome.
**The audit is as strict about saved writes and about reads that find a session, and slightly more lenient about nulls and failed conditions.** The three places that abandon a fleet each record a breach, so the two excuses for abandoned calls hide nothing.

That reader compared the checker with a search that tries every order, on short histories in which a third of the writes were in doubt. It accused none of 300,000 honest ones. Of 103,104 forged ones that had no order, it caught 100,284.
Each of the rest was wrong only in a null or a failed condition: 2,651 needed two or more such answers, which is the stated limit, and 169 needed one. That second limit had not been stated, and now is.
Leaving writes in doubt on purpose exposes their sessions to both, where before every such write was repeated until it had an outcome. `audit.TestTheCheckerAgreesWithAnExhaustiveSearch` keeps the comparison.

Both limits have [since been closed](../bugs/the-audit-skips-sessions-in-doubt.md). That test used to leave nulls and failed conditions out of its search, and now includes them, with the same seeds.
`audit.TestTheVerdictExcusesOnlyARecoverOrAKnownIssue` has the same cases and outcomes, but its breaches, its `recover` and its known issues now belong to group 0, since the verdict tells the groups apart.
A further reader checked those two changes and the audit's new `recover`, by reading, and found each stricter. More forged histories must be caught, an excuse needs the breach's own group, and a needless demand for `--allow-wrong-aliases` now fails a run.
Another reader checked that test with five faults planted in the checker. It caught three, and `TestASessionWithAWriteInDoubtIsStillJudged` caught the other two, in which a doubt takes effect before it is sent, or twice. Its model has no expiry, and it forges only the times of calls.

None of this can fail CI by chance. CI runs only the proxy's fleet, which reaches none of the changed code, and the new unit tests have fixed seeds and no clock.
