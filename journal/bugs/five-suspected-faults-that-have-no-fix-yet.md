# Five suspected faults that have no fix yet

**Found by** an independent reader of the journal and the documents (a model). The arguments here have had no second reader.

| the fault | what was done | why it stays |
|---|---|---|
| All five hosts go back to snapshots of `939c3e24`, and serve their old data | `TestOpenBugHostsThatAllGoBackToAReleaseWithoutWitnessesServeTheirOldData` shows it on the real binaries, beside live witnesses | Only the old binary runs there, with its old `fleet.toml`, so it asks no witness, and finds the bytes of a power cut. A message from a witness could only race with its first answer. New keys at the end of the upgrade would shut it out, but every client would need the new authority |
| Three of a witness's disks go back, and a group then restarts from three old or lagging disks | `TestARollbackOfAGroupWithItsWitnessesLooksLikeAPowerCut` shows it, with all five gone back | If the witness's other two disks lag as well, all that runs has the bytes of an earlier power cut. If they do not, they have the records |
| A log's last record is damaged, and is taken for a torn write | [Fixed in part](a-damaged-last-record-passed-for-a-torn-write.md) | The rest takes a second sync before each acknowledgement |
| On Kubernetes, `upgrade --files-only waive` does not check that the old voters have restarted | [Fixed since](marks-were-waived-too-early-on-kubernetes.md) | |
| Clocks that were ahead make IDs too late when that time comes | A script shows it | Once a reply is forgotten, its repeat and a new ID of that birth look the same. The store would have to keep every such ID until the date has passed its birth. An hour ahead is 30 windows' worth of IDs, which would refuse writes as `OOM` instead. Refusing a date that leaps ahead of log time would stop writes whenever slow clocks are corrected. Neither was built |

The hosts that go back to an old release, and the made-up parcel, have been dealt with since: see [old snapshots](old-snapshots-serve-old-data.md) and [the parcel](a-thief-makes-up-a-parcel.md).
