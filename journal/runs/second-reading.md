# A second reading of the README, the design and the runbook

Another model that had never seen Muster read those three pages at `ad449005`, and formed the account below before it opened the code or [the first reading](first-reading.md). No person has done this.

## As understood
**A handoff.** A new process makes a key in memory, adds a seal to its disk, and asks the leader for the slot. The leader challenges the old voter.
If that is silent for half a second, three entries admit the newcomer as a learner, retire the old voter and seat the new one. If it answers, it gets a new seal, which leaves the newcomer's disk superseded for good.

**A power cut.** No key survives, so the processes hold a roll call: first the witnesses, with all five slots, and then each data group, with three current disks.
They show that no old quorum can be running, promise a term, and are asked again. The best log must reach both records' bases. Its holder takes the records, which fences the old era, and appends their tails and a founding.

`voter/handoff.go`, `voter/rollcall.go`, `evidence/claim.go`, `evidence/witnessed.go` and `Record.Fits` agreed with both. The details that they add are those that the first reading lists.

## Stumbles
| page | stumble | cure |
|---|---|---|
| README | **This one misled.** "After a power cut, a group restarts from any three of its disks" suggests that two hosts may stay dark. By default the witnesses share those hosts, and one dark voter keeps a witness down | The README, runbook and changelog now say so |
| runbook | Why one dark host needs `site lose`, when three disks are enough | The same |
| design | About 25 words were defined before any was used, and the invariants came before the stories that explain them | Each story defines its own words, and the invariants follow |
| design | "Stops any Raft node that it has for good"; "the hash of the voter's"; why a recheck is needed; when a log fits by having taken a record | Reworded, with the reasons |
| design | *Order*, *pledge* and *hash slot* appeared undefined, and the rules of an upgrade stood under "Requests" | Moved to `docs/internals/records.md` |
| design | *Sound* had two meanings. "One may be empty" could mean a slot with no process | Reworded |
| runbook | "A second process that is `waiting` is no copy, and would then take the slot"; "the one that has come back"; "a code holds" | Reworded |

The design went from 2,347 words to 2,025, by `wc -w`.

## The quickstart and the page on Nudsf
Both were run from a script, in a network namespace on two cores of a crowded machine. The outputs that they show were right. Two things were not:

- The quickstart put `muster` on the `PATH` of the first terminal, and then used it in the second.
- `muster page` failed. Its default port, 6999, was the HTTP port of a witness of the same fleet. [That is fixed](../bugs/a-witness-takes-the-pages-port.md), and a second run served the page.
