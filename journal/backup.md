# Backup and restore

**The problem.** The only backup was a snapshot of the voters' volumes. That holds seals and rosters, so putting it back either gets a voter
refused or rolls a group back. It also brings back old fences, and fits only the fleet that it came from.

**The choice.** A backup is a logical export of sessions. A restore is an operator's roll call that founds an empty, closed store; the sessions then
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
| A superseded fence is valid again | a backup holds no fence, and remembered replies are dropped | `session.TestARestoreKeepsWhatASessionHoldsAndRenumbersIt` |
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

## The backup

- **From a follower.** The check behind `/readyz` is a quorum read that any voter can make, so the cut is linearizable without the leader sending a byte.
  The command asks the least preferred follower. The voter's loop only takes a copy-on-write view, as it does for a snapshot.
- **Its own format**, and not a snapshot's. Snapshots hold fences, tokens and replies, and change with the store. A folder in the first format is in `testdata`.
- **Checksums of the stored bytes**, in `sha256sum`'s format, so that a copy can be checked by someone who has neither the key nor Muster.
- **X25519 recipients.** The age library now deprecates them in favour of post-quantum keys. Both are accepted, because Debian's age 1.1.1 has only the former.
- **Not compressed.** Values are opaque, and may be encrypted already.
- **Reservations are not backed up.** They are rebuilt from the aliases that sessions carry, since the two are cut at different instants and may disagree.
  Finding aliases that two sessions carry takes a hash table of all aliases in the command's memory.

## Measured
At 6c9b456, on one otherwise idle virtual machine with 32 AMD EPYC cores and one disk, which all the voters and the backup's folder shared. Backups were encrypted.

**Writes during a backup.** Twenty groups, each with 22,500 sessions of 1 KiB and its 2,125 operations a second. Each step lasted 8 s, in which one backup followed
another. No operation failed, no answer was wrong, and there was no election.

    go run ./tools/measure --fleet 20 backup --duration 8s --max-rates 200,50,5000

| write p50 / p99, ms | run 1 | run 2 | run 3 | one backup takes |
|---|---|---|---|---|
| no backup | 6.6 / 27.3 | 5.3 / 9.3 | 5.6 / 12.7 | |
| `--max-rate 50` | 7.0 / 27.5 | 6.6 / 15.4 | 5.7 / 10.6 | 9.1 s |
| **`--max-rate 200`**, the default | 7.6 / 21.9 | 6.0 / 13.5 | 6.0 / 13.4 | 2.3 to 2.4 s |
| in effect unlimited | 12.4 / 26.1 | 11.8 / 21.9 | 7.9 / 15.9 | 0.9 to 1.5 s |

At the default, p99 stayed under 15 ms in two runs of three. Run 1 missed with no backup at all; its virtual processors waited 13 s for the host's, against 1 to 3 s in the others.
The default adds 0.4 to 1 ms to the median. With no limit the median grows by 2 to 7 ms and every run misses, so the limit stays. These runs are too noisy
to show that 50 is any better than 200, and at 50 MiB/s, 9 million sessions of 1 KiB would take three minutes.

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
