# A failed order kept its coordinator busy for minutes

**Found by** seed 23 of `TestRandomMoves`, once a change to moves had shifted its timing.

**How it showed.** A recover's roll call met a partition. Its coordinator then answered every later `recover` with "try again in a moment" for 128 s, though the partition had healed and promisers had been killed.

**Cause.** Late answers to surveys had doubled the round's timeout six times.

**Fix.** An operator's roll call gives way to the next plan after ten seconds, plus what slow disks and earlier failed roll calls have earned.

**Cost.** Asking for a plan can end another operator's roll call that has taken so long for one round.

**Test.** `TestLateAnswersDoNotKeepAnOperatorWaitingForAnEarlierOrder`. Only that seed covers the coordinator's use of it.
