# A small full group's own backup did not fit it

**Found by** an independent tester of backups and recovery (a model).

**How it showed.** With `max_store_mib = 32`, `restore` refused the group's own backup, which needed 37 MiB.

**Cause.** The restore and the voter had different formulas for the overdraft.

**Fix.** Both use `session.Overdraft`, and the restore adds a quarter of one.

**Cost.** None.

**Test.** `TestAFullGroupsOwnBackupFitsIt`.
