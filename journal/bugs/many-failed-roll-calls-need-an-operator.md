# After 512 failed roll calls, a group on its own disks needs `recover`

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader of [the bounds on messages](long-messages-crash-or-stall-a-voter.md) wrote 520 ballots of dead processes on one disk, as a voter that crashed in every roll call would cause. The group latched for good, which breaks the fourth promise.

**Cause.** A summary holds at most 512 ballots. One that had been cut always raised a doubt, and the ballots are deleted only once a voter is seated.

**Fix.** A cut summary keeps the latest ballots, and raises a doubt only if the omitted ones could be later than the best log. When a process's own survey shows that three promisers of a ballot have ended,
it leaves that ballot out of later summaries, so earlier ones get their turn. That is the evidence on which a roll call would have gone ahead anyway. Nothing changes on a disk with fewer ballots.

A survey also verifies each shutdown notice only once. Weighing five answers of 512 ballots took 600 ms, after every answer and probe, and now takes 18 ms after the first time.

**Rejected.** Dropping the oldest ballots unexamined: one of them may be the only record of an era whose voters are paused.

**Cost.** Such a group reports `recovery-required` until it has made one survey for each 512 ballots. No format changes.

**Tests.** `TestHundredsOfFailedRollCallsNeedNoOperator`, which failed before the fix, `TestABallotThatMayHaveAQuorumIsNotLostAmongHundreds` and `TestASurveyVerifiesEachShutdownNoticeOnce`. None of them uses real processes.

**Another reader** found by reading that no ballot which could have a quorum is left out without a doubt, and that the highest term is always reported. But [the bound on seals had a like fault](thousands-of-starts-hide-the-committed-seal.md).
