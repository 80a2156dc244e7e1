# A first reading of the README, the design and the runbook

A model that had never seen Muster read those three pages, and wrote the two explanations and the list of stumbles below before it opened any code or journal entry.
It then checked them against `internal/protocol`. No person has done this.

## A handoff, as first understood
A new process never inherits a vote from its disk. It makes a key in memory, writes a fresh seal beside the old one, and asks the leader for the slot.
The old seal shows that the disk is the last voter's, or a copy of it. The leader asks that voter whether it is alive.
If it answers, it changes its seal, the group commits that, and the copy is refused for good.
If it is silent for half a second, the leader commits three entries: add the newcomer as a learner under a new Raft ID, remove the old voter once the learner has caught up, and promote the learner.
Between the last two the group has four voters and still needs three, so the slot never counts twice. Only at the third does the old disk become superseded. The witnesses matter only to the newcomer's readiness.

## A power cut, as first understood
Every boot key is gone, so there is no voter and no leader to seat anybody. The new processes hold a roll call.
They need three current disks, proof that no three old voters are still running, and an answer from both witnesses. The best log must reach the base of both records.
They promise a new term on disk, and are asked again, to show that all were stopped at once. The one with the best log takes both records, so the old era can never answer a client again.
It appends the tails' entries that it lacks, and a founding entry that seats them all. Slots that were missing rejoin by handoff.
Nothing answered is lost, because each answer waited for a record to cover it. If the disks are too old, the group latches.
The witnesses must restart first, and each needs all five of its slots.

## Stumbles
| page | where the reader stumbled |
|---|---|
| README | "Try to make a copy of one vote" reads as "a copy of one vote" |
| README | Three groups of five are not 25 processes. Witnesses come two screens later |
| README | "Each process is a voter", but the design says that a process is a claimant until seated, and the copy is a process too |
| README | "A network cut was far worse": than what, and in which run? |
| README | "Any three current disks restart a group": *current* is undefined, and the design adds conditions |
| design | Some 25 words are defined before any is used in a story. *Record*, *note* and *receipt* come without their purpose |
| design | "The seals on its disk": only one seal had been mentioned. If N writes a seal at once, why is its disk still current? |
| design | "Bounds on the versions and write IDs": neither has been defined |
| design | Invariant 7's second way to fit has no reason. Nor has invariant 8, once invariant 6 fences old eras |
| design | Why is it safe to append a tail that may never have committed? |
| design | "Is silent for longer": how long? "The voter's own directory": how is that not "current"? |
| design | The power cut does not say that the witnesses lost power too. Its only example is the hard case |
| design | C is on an old snapshot, and yet "current". So current does not mean up to date |
| design | "Shown to be dead": how, if silence is no evidence? |
| design | `roll_call = "fenced"` appears with no word of where it is set |
| design | "Replacing a record" took three readings |
| runbook | The table's letters: where does `status` show them? |
| runbook | *Folder*, *bundle*, *incumbent*, *fork* and *hash slot* are used undefined, and the glossary is not linked |
| runbook | "A restored backup" is about old disks, and not about `muster restore` |
| runbook | "It stays refused even if the original dies. One that is `waiting` would succeed it": succeed whom? |
| runbook | After a power cut, "silent" means that waiting never helps, but under "No quorum" the same evidence means wait |
| runbook | "Mend one disk of a group at a time" and "Check the clocks, which stand in for the records" give no reason |

All were mended, except that the design still defines its words before its stories, and that the heading "A restored backup" keeps its name.

## What the code showed
The reader compared the handoff with `voter/handoff.go`, `voter/contest.go` and `evidence/claim.go`, and the power cut with `evidence/witnessed.go` and the comments of `voter/rollcall.go` and both `takeover.go` files.
The steps and their order were right in both. These details were wrong or missing:

| the explanation said | the code |
|---|---|
| the leader asks the old voter once | It asks twice: whether it is alive, and then for a new seal, so that a slow disk is not taken for silence |
| it waits half a second | It does not wait for a voter that has shut down, or whose address the claimant has bound |
| the old voter is removed once the learner has caught up | Three other voters must be healthy too, and no other slot may be vacant. The design had said the first |
| witnesses matter only to readiness | A refusal waits for a receipt too. Invariant 5 had said so |
| the best log must reach the base of both records | It may instead be of an era that has taken them. Invariant 7 had said so, but not why |
| a roll call seats the processes with current disks | It needs three of those, but also seats any on empty or damaged disks |
| an answer from both witnesses is enough | The roll call also waits while either is still giving receipts |

## The quickstart, run once
On one core of a machine whose load average was 300 to 400, the README's refused copy and the quickstart's `status` printed what those pages show.
The default `muster bench` took 68 s to load its sessions, and then most of its calls failed. It was stopped before its verdict.
With `--sessions 1000 --rate 500` it took 20 s in all, with no failure or wrong answer, and a write p99 of 188 ms. The quickstart now gives that command.

Two things that a new user sees remain odd. A new fleet's `status` says "Upgrade: rollback closed". And `up` starts "25 voters", but counts up to 15.
