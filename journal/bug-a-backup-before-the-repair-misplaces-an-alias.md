# A backup from before a repair restored an alias to the session that had ended (open in part)

**Found by** an independent tester, on real processes.

**How it showed.** A session ended, and its alias passed to a session of another group. A lossy `recover` brought the first back, and was interrupted before its repair.
`muster backup` then succeeded with no warning. Its restore took the alias from the live session, and nothing asked for a repair afterwards.

**Cause.** Of two sessions with one alias, a restore chose the one that was cut later. That is right for an alias that passes during the backup. Here the order of the cuts meant nothing.

**Fix.** Each cut says whether its group was closed to aliases at that instant, so a `recover` during the backup is seen too. The manifest records that and lists such groups first, where their sessions yield to all others, also in a restore by an older build.
`backup`, `verify` and the plan of a restore name those groups. A recovery below feature level 4 closes nothing, so a group whose roster shows one is cut before the rest.
Refusing the backup would have been simpler, but an emergency is when operators take one.

**What is still open.** If both sessions are in groups that await a repair, or that were recovered below level 4, the order still decides. That takes two lossy recoveries, or a move between a recovery and its repair.
A group that is recovered below level 4 during the backup is not noticed either.
The repair settles such a pair by the alias's reservation, or asks the operator. A backup has no reservations, and a restore has no way to load one alias on two sessions and leave their groups closed. That was not attempted. The restore names each session that loses an alias.

**Cost.** The cut's header and the manifest have one more field, which older builds ignore. A backup waits for the groups that were recovered below level 4 before it begins the others.

**Tests.** `TestABackupBeforeTheRepairLeavesAnAliasWithTheLiveSession` and `TestASessionThatAwaitsARepairLosesItsAliasThoughItWasCutLast`. `TestOpenBugARestoreGuessesBetweenTwoSessionsThatBothAwaitARepair` shows the rest.
