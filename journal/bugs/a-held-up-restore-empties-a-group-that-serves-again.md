# A held-up restore emptied a group that served again

**Found by** an independent tester of backups and recovery (a model).

**How it showed.** One `restore` was paused, and a second finished the same job. Clients wrote. The first went on while the group's voters were restarting, emptied it, and exited 0.

**Cause.** Only a running member compared an order with the restore that its store had finished. A voter that had just restarted did not.

**Fix.** The founder compares it with the log that it is about to empty (`Replica.Empty`), and abandons the roll call.

**What failed.** The first fix knew only the last restore's ID. A tester of the fix (a model) had a second operator restore another backup, and the first command then emptied that.
So an order now carries the era that its plan showed, and a voter refuses it if another command has founded the group since (`Order.IsLateFor`, and `TestALateOrderDoesNotEmptyAGroupThatAnotherRestoreHasOpened`).
A latched group shows no era, and the operator's clock stood in for it. A slow clock could then restore nothing, as the next tester showed, so the records' and the logs' terms count too.

**Cost.** The late order's promises can outdate the plan of a `recover` that runs beside it, which must then be made again. For that reason the tester's script no longer sets up.

**Test.** `TestALateOrderDoesNotEmptyARestoredGroupThatIsRestarting`.
