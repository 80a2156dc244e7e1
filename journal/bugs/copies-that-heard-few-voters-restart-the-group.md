# Refused copies that had heard only two voters restart their group

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A reader tried this in the simulator against [the rule that three slots must confirm a refusal from another era](a-deposed-leader-condemns-recovered-disks.md). Five copies could reach the group's leader and one follower.
The leader refused them, and they ignored that. Once the originals had died, the copies restarted the group without a saved write. The fleet had one group, so no mark showed the rollback.

**Cause.** A refusal that was not confirmed left no trace.

**A first fix** stored only the number of a later era. The disks of a trial whose era was not the earlier one still forgot the refusal. If an operator had begun that trial, the group's leader looked to them just like one that a `recover` has deposed, beside which a group must restart by itself.

**Fix.** A claimant stores every refusal whose entry its own log lacks. No roll call goes ahead by itself until the best log has that entry, or a later `recover` has written it off. An unconfirmed refusal condemns no disk, so the plan of `recover` still chooses by the logs.

The claimant cannot tell a deposed leader from the group's, but the leader can. A claim says which eras its log has written off, and a leader of such an era judges it only after a quorum round that began after it arrived. A deposed leader never finishes one, and so refuses nobody.

Two twins turned up, and are fixed too. A trial's own automatic roll call lifted the refusal of a disk that had missed its founding; now only an operator's does.
And a refusal that arrived between a survey and its roll call was overlooked; the recheck now reports refusals, and a new one ends an automatic roll call.

**Cost.** The manifest, the summary and the claim each have one more optional field, which an older build ignores. A leader runs one round of reads for each claim of a trial that an operator began.
[The last leader of a trial](the-last-leader-of-a-trial-latches-a-restart.md) can now latch an honest restart whatever the number of its era, where it used to take a later one.

**Tests.** `TestOldCopiesThatALeaderHasRefusedDoNotRestartTheGroupHoweverFewTheyHeard`, `TestDisksOfATrialThatALeaderHasRefusedDoNotRestartTheGroupHoweverFewTheyHeard`, `TestARollCallOfATrialDoesNotLiftARefusal` and `TestARefusalThatArrivesAfterTheSurveyStopsTheRollCall`.
Each fails under a mutant that takes its rule out. `TestARecoveredGroupRestartsByItselfThoughItsDeposedLeaderWakes` is unchanged, and fails without the quorum round.

**A second reader** tried to latch honest restarts in the simulator, with deposed leaders that woke after up to 70 roll calls or after a `recover`, an empty disk among the five, and a refused backup that lingered through roll calls and recoveries.
One case latched: a leader whose era was older than the 64 that a log remembers. Such a leader must now finish a quorum round too (`TestALeaderOfAnEraThatTheLogsHaveForgottenLatchesNoRestart`).
The other way round, [a leader of an older build](copies-refused-by-an-older-build-restart-the-group.md) still let refused copies go on, which is fixed as well.
