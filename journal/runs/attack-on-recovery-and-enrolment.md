# An attack on ownership, recovery and enrolment

A reviewer that wrote none of the code read `operate/{owners,moves,rescue,upgrade}` and the founder, and then tried the likeliest faults.
The trials had three cores of a machine whose load average was 150 to 650. Most ran once, so "held" is weak evidence. The scripts of those that held are not kept.

## Found
| what | shown by |
|---|---|
| [After lost records, hash slots had no owner, or the wrong one](../bugs/lost-records-leave-hash-slots-with-no-owner.md) | random pasts, and real processes |
| [A recover could make a second owner, in two ways](../bugs/a-recover-makes-a-second-owner.md) | a real plan, and the simulator |
| [Clients were sent in a circle after a group had yielded hash slots](../bugs/routes-keep-a-yielded-hash-slot.md) | real processes |
| [A record that had missed a shrink brought its group back](../bugs/a-record-that-missed-a-shrink.md) | a census, and real processes |
| [A group latched between its records' first notes](../bugs/an-enrolment-latches-between-its-first-notes.md) | the simulator |
| [An upgrade did not wait for lagging voters, and its advice could go in a circle](../bugs/an-upgrade-outruns-its-old-voters.md) | reading, and real processes |
| A group that had grown again on empty disks could never rejoin a witness that it had dropped, since it tried to delete a closed record with the wrong pass | `TestAGroupThatGrewAgainOnEmptyDisksRejoinsAWitnessThatWasSilent` |

All but those of the upgrade and the enrolment need a witness that is lost or long silent. The simulator's referee checks less of ownership once a witness has lost its records, so its seeds had not shown them.

## Held, on real processes
| trial | rounds | checked |
|---|---|---|
| One folder resizes three groups while another moves hash slots, and both commands are killed at random. Meanwhile a witness is wiped and recovered, paused or restarted, or groups lose power, or two disks | 37, and 16 after the last fix | the history of 8 clients that offer 1,000 calls a second. A resize then succeeds |
| During a shrink a restore is killed, or a group goes back to old disks with none, one or both witnesses wiped, and groups are recovered one at a time. There is no load | 16 | a restore and a resize then succeed, and every session is back |
| A shrink is killed after it has closed the records. Then a backup, a lossy recover and a restore | 1 | every session is back |
| A migrated fleet of one group is resized to 2, 1, 3 and 1, with a power cut in each | 1 | every session |
| An upgrade of a fleet whose shrink by `939c3e24` was killed before it retired a group | 1 | the clients' history |
| Three upgraded hosts are restored whole, beside two that still allow automatic roll calls | `TestThreeUpgradedHostsThatAreRestoredWholeDoNotRestartTheirGroups` | the groups latch |

## What remains
- Two plans for groups that have lost records can give a hash slot to both, if they run at once and neither can reach the other's voters. Each warns of that, and it is a known issue. A fix must order the two, say by a Create that fails if the witness has made any record since the census.
- If nothing is known of any group, the first plan still records its even spread for all. A group whose voters were down then, and whose log is good, may have to give up hash slots.
- `recover` of a group that was never enrolled needs no `--dead`, though no witness fences its old voters. Only the plan's text says so.
- Nothing was tried with more than one pair of witnesses, or on Kubernetes.
