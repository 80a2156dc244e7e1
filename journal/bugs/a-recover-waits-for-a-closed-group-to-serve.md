# A `recover` waited for a group that a restore had closed

**Found by** an independent tester of backups and upgrades (a model).

**How it showed.** A restore died after opening one of two groups, and the other latched. `restore` then offered only a new plan, which would empty the open group. `recover` restarted the closed one, and failed after its whole timeout.

**Cause.** A recovery ended only when its group served. A group that is down cannot say that it is closed.

**Fix.** A recovery also ends when a closed group has a leader, and says to finish the restore. The new plan points to that way.

**Not chosen.** Refusing the new plan. The same is seen when a finished restore is repeated for a group that has lost its disks, which must work.

**Cost.** One more look at each recovered group.

**Test.** `TestARestoreWhoseLastClosedGroupHasLatchedIsFinishedWithoutLoss`.
