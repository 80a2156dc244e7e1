# A dead voter's fast clock still counted

**Found by** an independent tester of the last fixes (a model).

**How it showed.** A voter died with a fast clock. Over 30 s later, the leader's and a follower's went fast too. A session was deleted 30 minutes early, in 2 runs of 2.
The simulator then showed the same 0 s and 5 s after the death, and with no death: two clocks were fast and were corrected, and the leader's leapt before it had asked again.

**Cause.** The date that "three clocks have reached" added up readings from different times.

**What failed.** `675260bd` capped the date by four fresh readings, and kept the session. But two slow followers beside a dead voter then stopped all expiries, so that was undone.
This file then said that the leader sees the same in both cases. It does not: it once saw whether the dead clock agreed with the others. Letting readings expire would have missed the early cases.

**Fix.** At each question, every reading is capped at the present date until its slot answers again. The voter's own clock counts as it stood at that question. So only three answers to one question move the date ahead.

**Cost.** None while clocks are right. A dead voter's cap never rises, so if the date was once behind, as just after the leader's clock was set back, that voter no longer outvotes two slow clocks. Timers are then late until those are corrected.

**What remains.** A clock that was fast together with most others, when it died, was never outvoted. That was taken for a limit, and [has since been fixed](a-dead-voters-clock-deleted-live-sessions.md).

**A second reader** (a model) found that the proof holds, given the promise that two wrong clocks change nothing, which it now cites. The limit claimed too much: the dead clock must itself have been fast, and it stops counting for good once the date has been right.

**Test.** `TestADeadVotersFastClockStaysOutvoted`, `TestAFastClockOfTheLeaderCompletesNoMajorityOfEarlierReadings`, and `spec/clocks.pml`.
