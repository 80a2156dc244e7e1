# A plan gave up copies that it did not name

**Found by** two independent testers (models), on real processes. A third model, which reviewed the design, saw the common cause.

**How it showed.**

- Hash slots had moved, both groups' logs were saved, and then all disks and records were lost. `recover --all` with both files kept 300 sessions of 400, and listed no loss.
- One group ran on a trial's disks after a rollback across two moves. The plan said "Deleted" of the true sessions, and served the trial's.
- A group on older disks was given its own later log. The plan said "Not used", and could be confirmed as it was.
- Two sources had one epoch frozen for one target. The operator named one with `--copy`, and the target installed the other, which was smaller and came first.

**Cause.** The code that chose a copy also reported what was lost, so a copy that one of its filters hid was never reported.
With no records the hash slots went back to epoch 0, and every file of a later epoch was hidden. A later epoch among running logs needed no proof. A group looked only at the hash slots that its log lacked.

**Fix.**

- `rescue/audit.go` runs last, and reads only what the plan will do. Each known copy of each hash slot is kept, is provably contained in the one that is, or is listed under "Not salvaged", which needs `--give-up-copies`.
- A file can fill a hash slot at any epoch, so the 400 sessions are kept.
- A later epoch needs the same proof of descent as any other copy, and a log that no record vouches for displaces none, even in the plan's own groups. Two cases need no lineage: the earlier copy is a frozen parcel, or the later one's group has lost nothing.
- A target awaits no parcel that two groups are sending. It is brought the named copy, as in a salvage.

**Options.** The files could have counted when owners are inferred. A trial's file would then have decided a pledge, which cannot be taken back. Loading the copy changes no owner or epoch, so it needs no new proof.

**Cost.** More questions. After a rollback across two moves, the plan asks which copy to take if the later one's era is no longer in the records. A copy that is named between two senders gets new versions and fences.

**What failed.** The first audit took every file with a frozen hash slot for a loss, since its log goes on after the parcel has left. `Descent.CameFrom` proves that case.

**Tests.** The scenarios of `internal/lab/sim/audit_test.go`, such as `TestAFileFillsAHashSlotWhoseMoveWasLostWithTheRecords`, and `TestTheOperatorsChoiceBetweenTwoSendersOfOneEpochHolds`.
`TestTheCommandsThatAForkOffersKeepTheChosenCopy` checks the plan's words on real processes.
