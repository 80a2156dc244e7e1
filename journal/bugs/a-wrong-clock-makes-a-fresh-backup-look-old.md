# The operator's wrong clock made a fresh backup look old

**How it showed.** A fresh backup from below feature level 4 was restored from a machine whose clock was ten minutes ahead. The command [did not wait](a-backup-from-below-level-4-has-no-ids.md), and a repeated increment was applied twice.
A backup by a clock that was ten minutes behind did the same. By the same rule, a restore leaves out the replies of a backup that has them.

**Found by** an independent tester, on real processes.

**Cause.** A backup's age was the difference between two readings of operators' clocks, with two minutes to spare. Nothing checked either.

**Fix.** Every voter's status comes with an HTTP date, also from `6876a3c`. The commands compare their clock with the median of those, counting only what no delay of a reply can explain.
`restore` refuses if its clock is over a minute ahead. It checks before it reads the backup, before it changes anything, and before it picks its floor. `backup` dates its cuts by the voters' clocks if its own is behind.

**Options.** A restore could have gone on by the earlier clock. But the fast one would still have set the floor, which [misleads a later `recover`](a-fast-clock-lets-a-recover-reuse-fences.md), and the floor cannot leave it out, since it may be the voters' that are wrong.
A backup is not refused, because nobody may be watching it. The median keeps one wrong or stolen voter from stopping a restore.

**Cost.** If most voters' clocks are over a minute behind, a restore waits until someone has corrected them. No format or message changes.
If most are ahead, a backup is dated in the future, and `--keep` neither counts nor deletes it until that time has come.

**Tests.** `backups.TestAWrongClockOfTheOperatorsMakesNoFreshBackupLookOld` failed in three cases without the fix. `backups.TestASlowReplyIsNotTakenForAWrongClock` has the delays.
On real voters the restore that was ten minutes ahead was refused. One that was 50 s ahead waited in full, as did that of a backup whose clock was ten minutes behind.
A tester saw the first test fail without the fix, and tried real voters of this build and of `6876a3c`, also with two or four of them frozen. With this build, two wrong clocks among five changed nothing, and three decided.

## When the voters' clocks are wrong too

If the operator's and most voters' clocks are all ahead of those that dated the backup, nothing tells it from an old one. That takes a whole site's clocks to jump, or a new fleet whose time is wrong. A backup by `6876a3c`'s command is dated by its operator's clock alone.
So a restore no longer judges a backup's age at all. It loads every reply, and if a part has none, it keeps the fleet closed for the whole memory of IDs, from when it read the backup.
That adds up to 220 s to the restore of a backup by `6876a3c` or earlier, however old, and nothing to any other. A flag that skipped the wait would bring the wrong answer back for whoever misjudged the age.
Test: `backup.TestAPartWithoutRepliesKeepsARestoredFleetClosedWhateverItsDate`.
