# A plan writes off a voter that is only slow

**Found by** CI, in `TestAFleetInContainers`.

**How it showed.** `muster recover --confirm` refused the plan that it had just printed, since the evidence had changed.

**Cause.** The coordinator's log shows that slot 4 answered a probe, but not the first survey. A data group can be recovered without two of its slots, so that plan left slot 4 out. The next survey had all five.
The command repeated a survey only for a voter whose status already said that its disk was stalled. Why slot 4 was late is not known, but the end of each container syncs the whole file system under its overlay.

**Fix.** A survey that lacks a voter which is known to run is repeated for ten seconds.

**Cost.** A plan that does have to write off such a voter takes that much longer.

**Test.** `TestASurveyThatMissedARunningVoterIsRepeatedForAWhile`.
