# Two alarms of `TestRandomMoves`

Two fresh seeds failed at `3beb3fe1`, and do the same at `69dd8d2b`. The simulator is wrong about both, and is unchanged, so other seeds can raise the same alarms.

## 960007620: `two-owners`
Group 1 answered for hash slot 12706 at epoch 1, after group 0 had at epoch 2.

| second | what happened |
|---|---|
| 4.6 | Witness 0 is cut off |
| 7.1 | Both groups drop their records there, and go on with witness 1 alone |
| 7.3 | Hash slots 8192-14330 move from group 1 to group 0, which serves them |
| 8.3 | Witness 1 loses all its disks. All ten voters of the two groups are killed, and start on backups from before that move |
| 14.0 | Witness 1 is recovered with no records. Both groups stay latched, since a lost record may have been ahead |
| 16.0 | The operator confirms a lossy `recover` of group 1, which serves those hash slots again |

**Nothing that survived shows the move.** We printed all four sources at the time of the plan. Both records at witness 0, group 1's best log and group 0's best log give those hash slots to group 1 at epoch 1.
So no plan could tell this fleet from one in which the move was never made. The plan is lossy, and the later writes had been destroyed with the disks that held them.
There are never two owners at once: group 0's earlier voters are dead, and its new ones are latched.
This is the loss of which [the runbook](../../docs/operate/runbook.md#lost-records) warns: once a record is lost, nothing can show that a group's disks are the latest.

A second reader (a model) checked this argument, though not the trace: with no record or log that shows the move, no plan could honour it.

**A wrong guess.** The simulator's operator reads no other group's log, and so had to name group 0 as dead, though it ran. That looked like the cause.
But with group 0's log read, as the real command reads it, the plan names nobody as dead, gives out the same hash slots, and the alarm is the same.

**The referee** demands that no epoch ever fall, unless a witness has gone beyond the limits. A witness that only loses its records has not.
An earlier referee [had an exception](../changed-tests/a-move-that-has-left-no-trace.md) for a move that has left no trace. Another would make this one looser, so none was added.

**Test.** `TestARecoverUndoesAMoveOnlyIfNoRecordOrLogShowsIt` sets the case up. With old disks in both groups, the plan is lossy, and the source ends as the only owner. If the target has its own disks, it keeps the hash slot and its later write.
Without its `clear(f.served)`, the first case raises this alarm on all three seeds. It does just the same at the parent of `0aaa616b`, so that change to `recover` did not bring it in.

## 960003977: `liveness`
The last resize waited for ever for group 1's records to show it.

| second | what happened |
|---|---|
| 18.2 | A grow founds the retired group 1 again. Faults keep that era from its first note, and leave it three seated voters among many copies |
| 27.8 | `settleGroups` takes one census, in which group 1 is still retired, and begins to settle group 0 |
| 28.4 | Group 1's paused voters wake, elect a leader, and have their note accepted |
| 30.1 | By its old census, `settleGroups` takes group 1 for retired. It kills all but one process of each slot, a seated voter among them, and does not help the group to recover |
| 33.3 | The group has lost its majority and has `roll_call = "manual"`, so it says "recovery required" |

The product is right to wait: that group needs a `recover`, says so, and the simulator's operator never gives one. The real command would give up after its timeout, and name the group. Two experiments each let the seed pass:
- A new census before group 1 is settled. It shows the group in use, where the old one had not.
- Settling group 1 twenty seconds into the resize. The same command then ends.

The first would be the mend, but it changes the end of every run of a fleet, and a group could still wake just after its census.
