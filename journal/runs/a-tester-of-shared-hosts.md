# A tester of shared hosts

A model that had not written the code tested the latch of witnesses that share their groups' hosts, and read three proofs.

## Runs

[Five ways to lose a write](../bugs/a-restart-cleared-the-latch-of-shared-hosts.md#five-ways-to-forget-a-split) were found and mended. Every scenario of shared hosts then passed 40 seeds.

| tried | outcome |
|---|---|
| two hosts lose power, and the other three 0, 0.5 or 1 s later (simulator, one seed each) | restarts |
| the same, 1.4 to 3 s later | latches. The manual had said two seconds |
| three of five real hosts get SIGTERM in turn, under a checked load | restarts |
| three voters of a witness are killed, on loopback and on one host, with sharing accepted (real processes) | restarts |
| a replayed notice (read) | it names one boot key, and counts only for the voter that the best log seats |
| `--not-restored` beside running clones (read) | voters that could be a quorum unseen must still be named in `--dead`, and the plan's ID covers the records' fate. Beyond that, a false word loses writes, as the flag says |

## The proofs in the limits

- **A failure that a loss voids** holds. The first run needs a later change of leader too, and enough later entries that no tail reaches back, so that the records agree as well as the logs.
- **A log's last second** holds, but claimed too little harm. A stamp that is missing or bad says nothing, so the loss can then be longer. A power cut may tear the stamp, which is overwritten in place, so the proof covers that, and the limit now says it.
- **A crash of three shared hosts** holds. It had left out a power cut while two hosts are down, which latches too, by the same two runs.

## A second reading of the mends

Another model checked them, by reading and in the simulator. It ran no real processes, and found [three more losses](../bugs/a-restart-cleared-the-latch-of-shared-hosts.md#three-more-from-a-second-reader).

| question | verdict |
|---|---|
| `Reject` in appends and heartbeats | harmless. Raft 3.7.0 and `edbca18c` read it only in responses and snapshot reports, and it is never stored |
| `edbca18c` and the new fields | it ignores unknown fields in messages and manifests, and knows `unseen`. As coordinator it knows no final notice, so a shutdown host by host can latch until the upgrade has ended |
| witnesses on their own hosts | they store no split, their leaders set no `Reject`, and no such doubt is raised |
| five power cuts amid writes, 20 seeds | all restart |
| a replayed notice | only a voter's own manifest has a final one, and it counts only for the boot key that the best log seats |
| the referee | as strict. It skips what it skipped, except appends, which had no `Reject` before and are all still checked |

- **Snapshots soon after two hosts stop** holds. Until a timeout the disks are as they were at the stop, which a power cut leaves too. The width is a choice, and was understated: with the leader among the two, 1.5 s passed and 2 s latched.
- **Cold snapshots and a `recover`** holds. The copies and the two old disks are those of a planned shutdown, and if all five stopped at once no disk has a split, so dropping the notices' exemption would not help. A witness's `recover` needs five processes, so the two slots must have had empty disks.

## A mutant that survived

"A barred directory keeps out only the process that barred it" survived because its scenario let the second process be refused, and write a bar of its own. In `TestAProcessThatWasNeverRefusedHeedsTheBarOfAnother` it hears no refusal, and the mutant is caught.
