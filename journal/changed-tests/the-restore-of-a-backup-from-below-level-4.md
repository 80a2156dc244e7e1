# The restore of a backup from below level 4

`TestOpenBugABackupFromBelowLevel4HasWritesWithoutTheirIDs` is now `TestABackupFromBelowLevel4IsServedOnlyOnceNoWriteInItCanBeRepeated`, since [the bug is fixed](../bugs/a-backup-from-below-level-4-has-no-ids.md). It has the same steps, with the shortest window of IDs, and requires that no group is opened while a repeat may come.
The audit may pick such a backup for its last restore. If the plan says that it would be delayed, the audit waits until the backup is old enough, and then restores it within the same limits as before. That delay is a breach in a fleet that has had no voter below level 4.

A second reader saw the test fail without the wait. The audit's wait excuses no wrong answer and lengthens no limit, but it means that the audit never carries out a delayed restore. With `6876a3c` as the old build and the first backup picked by hand, the audit waited, restored it, and broke no rule.
Its new breach is weaker than it sounds: every fleet that upgrades or runs on machines is exempt, however late its backup was made.
