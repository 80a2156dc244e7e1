# A restore empties, loads, and only then opens
<!-- topic: moves and backups -->

**The problem.** The only backup was a snapshot of the voters' volumes. That holds seals and rosters, so putting it back either gets a voter
refused or rolls a group back. It also brings back old fences, and fits only the fleet that it came from.

**The choice.** A backup is [a logical export of sessions](backup-format.md). A restore is an operator's roll call that founds an empty, closed store; the sessions then
go through the ordinary log, and the groups are opened once all are loaded. [design.md](../docs/internals/backups.md) has the rules.

Only this design was built. The others below were rejected by argument, and have no figures.

## How a restore gets its data into a group

| option | why not |
|---|---|
| Write snapshot files into the data directories, as `etcdutl snapshot restore` does | It needs access to 2,000 volumes, and makes files that can vote. |
| Stop every group, and then found each from its share of the backup (the first plan) | See below. |
| Delete and create sessions as a client | Clients would see the mixture, a latched group could not be restored, and old tokens and replies would survive. |
| **Found an empty, closed store, load it through the log, and open it** | |

The first plan needed three new things in the protocol: a durable "stopped" state that automatic roll calls respect, a way to stage a group's
whole share on whichever process founds, and a roll call whose timeouts allow for that transfer. It also let group 0 serve before group 399 was
founded. An interruption then left a fleet half restored, and running the command again would have erased what group 0 had saved since.

Founding an *empty* store makes the roll call itself the stop. "Closed" is one field of replicated state, so restarts, handoffs and roll calls
preserve it with no new rule. Loading inherits Raft's tolerance of faults, and needs only a quorum. The voter gained a few conditions and no message.

The price is that the old sessions are given up before the new ones are loaded, and the fleet is down for the whole load. So the plan checks
first whatever could stop it: every byte of the backup, a process in every slot, its version, the operator's credential, and memory and disk.
The old subdirectories are kept as `*.aside`.

## What goes wrong, and the test for each

| trap | rule | test |
|---|---|---|
| A token issued after the backup still works, and two sessions take one alias | one floor for the fleet, in every `revoked` entry | `session.TestARestoreRevokesEveryTokenFromBefore` |
| A superseded fence is valid again | a backup shows no fence, and every session gets a new one | `session.TestARestoreKeepsWhatASessionHoldsAndRenumbersIt` |
| `recover` prefers a disk's better log | the founding keeps only that log's counter and roster | `sim.TestARestoreEndsAServingEraWhateverItsLogsHold` |
| A counter is ahead of the operator's clock | the floor is chosen after every group has stopped and reported its counter | `sim.TestARestoreOutnumbersACounterThatIsAheadOfTheClock` |
| A session with no time left is restored as one that never expires | it is left out | `session.TestASessionWithNoTimeLeftIsNotRestoredForEver` |
| Sessions expire while an interrupted restore waits for its operator | log time stands still in a closed group | `sim.TestNoSessionRunsOutOfTimeWhileItsGroupIsClosed` |
| A repeated order arrives after the group has opened | a member ignores the orders of a restore that it has finished | `sim.TestALateOrderDoesNotEmptyARestoredGroup` |
| Resuming empties a group that has saved new writes | the folder records that opening has begun | `test.TestResumingARestoreKeepsWhatOpenGroupsHaveSaved` |
| A consumer's old cursor acknowledges new events | events are numbered from the floor | `session.TestAConsumersOldCursorAcknowledgesNothingAfterARestore` |
| Old marks latch the restored group | the founding is an operator's | `sim.TestARestoreWritesOffTheMarksOfARolledBackGroup` |

A wrong first thought: resuming always kept the recorded floor. But a group that was recovered in between may have given out numbers above it.
Now, unless opening has begun or every group is still closed for it, a resumed restore takes a new ID and a new floor.

## Measured
At 6c9b456, on one otherwise idle virtual machine with 32 AMD EPYC cores and one disk, which all the voters and the backup's folder shared. Backups were encrypted.

**Nine million sessions.** Each had a value of 256 bytes, a tag, an alias and an expiry: 2,779 MiB in all. A backup of 400 groups was restored into 40, and those were backed up again.

    go run ./tools/measure --fleet 40 restore --sessions 9000000 --value-size 256

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| the plan, which verifies all of it | 1.6 s | 1.5 s | 1.5 s |
| the restore | 71.2 s | 45.7 s | 38.4 s |
| the backup, with no load | 14.2 s | 14.0 s | 14.1 s |

The backup's time is that of its rate limit. **Not measured:** values of 1 KiB, of which five copies did not fit that disk, and a fleet on many machines.
By arithmetic, such a backup takes about 50 s. Such a restore would miss two minutes on this one machine, where all five copies go to one disk.
On a real fleet it is spread over all the disks, and all of it passes through the operator's machine, which needs about 85 MB/s to meet two minutes.
