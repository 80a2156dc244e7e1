# A backup from before a repair restored an alias to the session that had ended

**Found by** an independent tester, on real processes.

**How it showed.** A session ended, and its alias passed to a session of another group. A lossy `recover` brought the first back, and was interrupted before its repair.
`muster backup` then succeeded with no warning. Its restore took the alias from the live session, and nothing asked for a repair afterwards.

**Cause.** Of two sessions with one alias, a restore chose the one that was cut later. That is right for an alias that passes during the backup. Here the order of the cuts meant nothing.

**Fix.** Each cut says whether its group was closed to aliases at that instant, so a `recover` during the backup is seen too. The manifest records that and lists such groups first, where their sessions yield to all others, also in a restore by an older build.
`backup`, `verify` and the plan of a restore name those groups. A recovery below feature level 4 closes nothing, so the manifest notes a group whose roster shows one, before or after its cut. If there is any sign of one, it also notes every group with a hash slot that has moved. Those yield too.
Refusing the backup would have been simpler, but an emergency is when operators take one.

**The second half.** At first the order still decided if both sessions were in such groups, as after two lossy recoveries, or a move before the repair. A tester showed that on real processes too.
The repair settles such a pair by the alias's reservation, or asks the operator. A backup has no reservations, so the restore always asks: it changes nothing until each such alias has a `--keep`, or the operator accepts a guess with `--allow-wrong-aliases`.
The choices are part of the plan's name, so an interrupted restore cannot be finished with others. An older build's restore does not ask.

**Older backups.** A backup that `6876a3c` wrote has no record of any of this, and was taken for one with no doubt. An independent tester restored one on real processes, and the session that had ended kept the alias.
The manifest now says that its writer records doubt. In one that does not, every part is in doubt, so the restore asks about each alias that is on several sessions.

**Cost.** The cut's header has one more field and the manifest three, which older builds ignore. A backup asks each source for its status once more, and waits for the groups that were recovered below level 4 before it begins the others.
A restore can now need an answer from the operator. That is so even for an alias that only passed during the backup, if both groups may have had a recovery below level 4, and no repair of all aliases since. A roster that has run out of room for its foundings may be unable to rule that out. A backup that `6876a3c` wrote never can.

**Tests.** `TestABackupBeforeTheRepairLeavesAnAliasWithTheLiveSession`, `TestASessionThatAwaitsARepairLosesItsAliasThoughItWasCutLast`, `TestARestoreAsksWhoKeepsAnAliasIfBothSessionsMayHaveComeBack` and `TestARestoreLeavesTheChoiceBetweenTwoSessionsThatBothAwaitARepairToTheOperator`.
A tester also tried one and two recovered groups on real processes, with the sessions either way round, and with the voters of `6876a3c`.
`TestARestoreAsksAboutEachContestedAliasOfABackupThatRecordsNoDoubt` has the older backup, and was seen to fail without its fix. A second tester read the second half, saw its tests fail without it, and found only that case.
A third restored a backup that `6876a3c` wrote after two lossy recoveries, on real processes. The restore asked, and the session that was chosen kept the alias.
