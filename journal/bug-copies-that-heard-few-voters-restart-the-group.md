# Refused copies that had heard only two voters restart their group

**How it showed.** A reader tried this in the simulator against [the rule that three slots must confirm a refusal from another era](bug-a-deposed-leader-condemns-recovered-disks.md). Five copies from before the group's last roll call could reach its leader and one follower.
The leader refused them, and they ignored that. Once the originals had died, the copies restarted the group without a saved write. The fleet had one group, so no mark showed the rollback.

**Cause.** A refusal that was not confirmed left no trace.

**Fix.** If such a refusal is from a later era than the claimant's log, the claimant stores that era. A survey latches unless some process has a log of that era or a later one.
The disk is not condemned, so the plan of `recover` still chooses by the logs.

**Cost.** The manifest and the summary have one more optional field, which an older build ignores. The last leader of a trial with a later era looks the same, so if it refuses a restarting group's processes and then dies, that group waits for `muster recover`. So can one voter's certificate, with a false refusal.

**Still open.** Disks of a trial whose era is not the earlier one still forget such a refusal. To them the group's leader looks just like one that a `recover` has deposed, beside which a group must restart by itself (`TestARecoveredGroupRestartsByItselfThoughItsDeposedLeaderWakes`).
No fix has been tried for that, since latching would fail that test. They never say `refused`, and nothing is lost unless the originals stop and no mark shows it.

**Tests.** `TestOldCopiesThatALeaderHasRefusedDoNotRestartTheGroupHoweverFewTheyHeard`, which fails without the fix, and `TestOpenBugDisksOfATrialThatHeardOnlyTwoVotersForgetTheirRefusal`.

**A second reader** reproduced both latches in the simulator, as `TestOpenBugTheLastLeaderOfALaterTrialLatchesAnHonestRestart` and `TestOpenBugOneForgedRefusalLatchesAnHonestRestart`. They are open, and no fix has been tried.
The fix stays, since it prevents a lost write, and they lose none: one `recover` kept the saved write, and the next restart needed no operator. A voter that rejoins a running group forgets the era (`TestAForgedRefusalIsForgottenOnceTheVoterIsSeated`).
By reading, an upgrade alone cannot cause the latch, since the field is stored only on a refusal by a later era's leader, and a log of that era lifts it. No mixed group was run.
