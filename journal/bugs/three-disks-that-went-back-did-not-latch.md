# Three disks that had visibly gone back lost the last writes, and nothing latched

**Found by** the outside review of `6876a3c`.

**How it showed.** Two voters died a moment before the other three, which saved one more write. The three came back on backups of any age since their last start, or on two backups and an empty disk.
The honest two covered every mark, so the group restarted without that write.

**Cause.** Only the best log was compared with anything. Nothing recorded how far each slot had come, so any backup with the present seal counted as current.

**Fix.** About once a second, after writes, the leader logs the last committed entry that each voter has acknowledged. A survey counts the slots whose log ends before that, with those that are empty or damaged, and three are a doubt.
Two are not, since the promises allow for two unsound slots. It needs no holder, so it protects a fleet of one group too.

**Cost.** A group that is being written to logs one more small entry a second, and a handoff may wait one round for it. An idle group logs none.
The entry is a change of the roster with a step that older builds apply as having no effect, so it needs no feature level. They do not keep the record, so it protects a group once its voters are upgraded.

**What failed.** The first version had two faults, which the simulator found. On disks slower than a second, records took every turn at changing the roster, so `replace` never took effect; a record now gives way to a change that it has kept waiting (`TestRecordsOfProgressDoNotHoldUpAReplacement`).
And Raft ignores a handover of leadership while a committed change is unapplied, so a voter now applies what it has first.

**What is left.** Backups that are newer than the last record on the honest disks look like honest disks. That is [an open bug](rollback-that-no-mark-shows.md).

**Tests.** `TestThreeDisksThatHaveVisiblyGoneBackLatchTheGroup` and `TestAnIdleGroupRecordsNoProgress`.

**A second reader** cut the power to three groups under load at each step of an upgrade from 6876a3c and of the way back. No honest disk was taken for one that had gone back.
