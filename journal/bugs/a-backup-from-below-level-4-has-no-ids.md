# A repeat was applied twice after the restore of a backup from below level 4

**How it showed.** At feature level 3 a counter was incremented under `ONCE`, backed up and restored. The repeat incremented it again.

**Found by** a second reader of a fix.

**Cause.** [A backup holds the remembered replies](a-repeat-counts-as-new-after-a-restore.md) only if all five voters of the group have level 4, since the older build can neither send nor load them. Otherwise it has the writes without their IDs.

**Fix.** The manifest says which parts have all their replies. If one has not, `restore` empties and loads the groups as before, but opens none until every repeat of a write in that part is too late.
That is 220 s after the cut by default: the window in which a repeat may begin, and the lifetime of an attempt. The cut may have been dated by another machine, so two minutes are added, as they are for replies that have expired.
A backup is older than the command that reads it, whatever the clocks say, so the wait never lasts longer than 220 s from then. The plan says how long it would be.
A part also counts as lacking replies if its group still remembers some from the first release, which recorded no hash slots with them. A backup leaves those out at any level.

**Options.** The command could have refused such a backup. But then a date from a clock that was far ahead would have kept it from being restored for as long.
It could have waited before it emptied the groups. But a fleet that still served would have saved writes for minutes only to lose them, and the wait would not have overlapped the loading.

**Cost.** A restore that begins within 340 s of such a backup serves up to 220 s later. A restore that is interrupted and resumed begins that wait again, within the same 340 s. Older backups, and those made at level 4, are restored as before.
The cut's header and the manifest have one more field, which `6876a3c` ignores. Its own `restore` does not wait. The operator's clock must not be over two minutes ahead of the backup's, as before.

**Tests.** `test.TestABackupFromBelowLevel4IsServedOnlyOnceNoWriteInItCanBeRepeated` failed on real voters without the wait. `backup.TestOnlyARecentPartWithoutRepliesKeepsARestoredFleetClosed` has the clocks.

**A tester** saw that test fail without the wait, and restored a backup of `6876a3c`'s voters, killed the command in its wait, restarted a group and ran it again: nothing was served early. The wait also held with the backup's clock an hour ahead or 100 s behind, and the restore's an hour behind or 100 s ahead.
With the restore's ten minutes ahead it was skipped. [Such a restore is now refused](a-wrong-clock-makes-a-fresh-backup-look-old.md), and so is one that is 100 s ahead.
