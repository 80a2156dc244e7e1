# After a restore or a recovery, a new Nudsf record took a unique value that another had (open in part)

**Found by** an independent tester (a model), on real processes.

**How it showed.** A value passed between records of two groups during a plain backup. The restore had both, and took the alias from one. Once the other was deleted, a third record with that value got 201.
The same happened when a lossy `recover` brought back a record whose schema had since gained a `UNIQUE_KEY`.

**Cause.** The gateway takes a free alias for a free value, unless the schema is marked. [Only a repair that took an alias](after-a-recovery-two-records-shared-a-unique-key.md) marked it.
But any loss can leave a record and its schema from different times. The schema can also go back to a `UNIQUE_KEY` that it had dropped, or to before its mark.

**Fix.** Every restore and every repair marks every schema as unchecked, and writes under it search for their values. The first such write has the gateway list the schema's items in the background.
It then removes the mark, or makes it last if some item lacks an alias. A restore loads the mark with the schema, so no write comes before it. A full group has room for the repair's mark.
[The other designs](../checking-schemas-after-a-loss.md) were worse.

**Cost.** Until that listing ends, each new unique value needs a search of every group. For a user with prefixes that looks at every session. Neither was measured at full size.

**What remains.** Between a recovered group's first answer and the repair, a write can take the value of a record that is coming back, as it can take its alias. The check then marks the schema for good. A gateway of release 7 ignores both marks.
On real processes, one of two groups was rolled back past a record's delete, and recovered while the other was down, so that the repair stopped. A second record with the value then got 201, and both kept it after the repair.
The manual at first allowed for that gap, which weakened its promise. It is now a known issue, and no fix was tried.

**Tests.** `udsf.TestAfterARestoreARecordWithNoAliasKeepsItsUniqueValue` and `TestARepairHasEveryNudsfSchemaChecked`. `udsf.TestOpenBugAUniqueValueThatComesBackIsFreeUntilTheRepair` shows what remains.
