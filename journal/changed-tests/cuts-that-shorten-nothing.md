# Cuts that shorten nothing

[The budget's fixed floor and its allowance for syncs are gone](../one-rule-for-admission.md). Two tests in `frontend` set or read those fields, and so had to change. Both are now in `unqueued_test.go`.

- `TestAnOverloadedVoterKeepsRoomForWhatItCarriedBefore` checked the floor's size after 200 made-up intervals, whose answers were slow with any budget. It now runs a voter whose small rounds are inefficient, and demands what the floor was for: that nothing is refused three seconds after a burst, short or long.
  `TestAnOverloadedVoterKeepsTheQueueThatItUsuallyHad` has the old test's demand on the budget, for answers whose time does follow it.
- `TestAnOverloadedVoterCutsItsBudgetOnlyForWaitsThatItsSyncsDoNotExplain` gave answers of 20 ms with any budget, and wanted a cut if the leader's own syncs were quick. That is the bug: the 20 ms may be a distance.
  `TestAnOverloadedVoterKeepsOnlyTheCutsThatShortenItsAnswers` wants no cut for those answers, whatever the syncs, and a cut for answers of 20 ms that a queue causes.

**A model's second reading:** the first pair is as strict. With no allowance for the usual queue, `…KeepsTheQueueThatItUsuallyHad` fails.

The last test was weaker. The old rule never cut for syncs, so a look at the final budget was enough. The new one cuts on trial, and the test passed with no rule for vain cuts at all, though the budget then fell from 80 MiB to 3.
It now also requires that the trial is one halving, and over within ten intervals. That takes six, and the test fails without the rule.
