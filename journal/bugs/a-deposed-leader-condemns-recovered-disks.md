# A leader that slept through a `recover` condemns the recovered disks

**Found by** a second reader, who was trying to break someone else's fix.

**How it showed.** A second reader tried this in the simulator against [the refusal that names an entry](refused-disks-of-a-trial-restart-the-group.md). No release had the bug.
A leader was paused, and its group was recovered from backups and saved new writes. Later the group restarted, and the old leader woke while the processes were waiting for a roll call.
It refused them all. The group latched where it should have restarted by itself. If all five had been refused, the plan of `recover` preferred the old leader's log, and the writes since the first `recover` were lost.
The paused leader of a trial could do the same to the group's own five disks.

**Cause.** A claimant stored any leader's refusal. To that claimant, a leader whose era a `recover` has written off looks just like the real group's leader does to the disk of a trial.

**Fix.** The difference is that the real group has a quorum. A claimant ignores a refusal from another era than its own log's, and asks for rosters, until three slots have answered from that era.
A first version did so only for older eras, and missed the leader of a trial.
Three old voters that still run are [the open bug of a wrong `--dead`](recover-goes-on-beside-silent-voters.md).

**Cost.** A disk from before a roll call, or from a trial, is refused one claim later, and only if it can reach three voters. No format has changed.

**Tests.** `TestALeaderThatARecoverHasDeposedCondemnsNoDisk`, `TestTheLeaderOfATrialThatHasEndedCondemnsNoDisk` and `TestARecoveredGroupRestartsByItselfThoughItsDeposedLeaderWakes`. All fail without the fix.

**Another reader** found that [copies which hear fewer than three voters then forgot their refusal](copies-that-heard-few-voters-restart-the-group.md), which has since been fixed: an unconfirmed refusal is stored, and a leader that may have been deposed first shows that it has a quorum.
