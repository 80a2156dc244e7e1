# The simulator: what it is made of, what it found, and what it does not find
<!-- topic: finding what is wrong -->

## The problem
The prototype's simulator tested a model of the protocol. Bugs live in the code, and above all where the protocol meets storage: two processes in one
directory, a crash between two renames. We wanted the production voter, sessions and storage under test, exact replay, and about 100 ms a seed.
[docs/evidence/simulator.md](../docs/evidence/simulator.md) says how to use it. Times are from a 32-vCPU Xeon 2.3 GHz virtual machine, shared with other work.

## Decisions
**Coroutines, not whole jobs.** Storage is synchronous, and the voter calls it directly for seals and promises. Running each call to its end would have
been simpler, but nothing could then happen in the middle of one. So every turn and every job runs in an `iter.Pull` coroutine that parks inside the
file system. The one bug that could delete data needs a process frozen between two system calls. We did not try `testing/synctest`: it fakes time, but leaves the order of goroutines to the runtime.

**The referee takes nobody's word.** An event saying "I have synced" would have been cheaper, and would pass with the sync deleted. Instead a tap under storage
keeps the bytes that each boot key has written and then synced, and every committed entry must be found in three. Both mutants that skip a sync die at seed 1.

**Soundness comes from what was done to the disks.** Seals are under test, so they cannot say whether a fault is within the limits. Each directory has a lineage, which any
copy, restore or damage ends. Our first account was wrong twice, both times blaming the voter for a fair latch: a founding that never takes effect still supersedes the original of the copy
that it seats, and a slot can be seated while its damaged files are still there. At first the adversary never made a third slot unsound under automatic roll calls.
Once Spin had shown that the limit matters only at the fifth promise, we let it, and runs are judged up to that instant. That change also excused, by mistake, a roll call that nobody had ordered in a manual fleet. Review caught it.

**A check for each slot alone.** A roll call forgives two unsound slots, so a voter that spoils its own directory loses no write until two more faults coincide.
`self-harm` looks at the directory whenever a process starts. We added it after the late-founding bug, which the other checks showed only as a restart being refused.

**Our own search for an order, after starting with Porcupine.** A first long run grew to 17 GB, and we stopped it. There was no leak. With a bound on Porcupine's steps, seed 23464 at `5ecc59b` came back
"unknown": a paused leader had answered 23 reads together, and one wrong early choice sent the search through their subsets. Taking at once any answer that fits and changes
nothing makes that linear, in 20 lines; that whole seed now takes 0.09 s, and passes. A test spoils real histories and asks both: of 30,000, Porcupine rejected 16,808, and our search rejected every one of those.

**Speed.** The first profile had 170 ms a seed, 28% of it in putting messages through their wire form. Raft's all still go through it, and one in twenty of the JSON ones. With more checks since,
a seed costs 110 ms. A profile at the start put another 8% in verifying shutdown notices; we left that, since it is production code.

## 100,000 seeds
`go test ./internal/lab/sim -run Random -seeds 1-100000 -v -timeout 0` at `a4742c3`: **no violation**, in 17 min 52 s on 14 cores. That is 429 simulated hours, 1.7 billion steps and 1,744,268 processes.
The voter then gained a two-step challenge and shared survey answers, and was split into other files. Seeds 100,001 to 130,000 at `8932883` found no violation either.
Nor did seeds 1 to 6,000 at `350a30b`, after the last fixes to the voter and the sessions (125 s on 6 cores).

| runs | |
|---|--:|
| with manual roll calls | 24,815 |
| with wrong timers, seals and probes | 33,360 |
| with no unsound slot at all | 14,860 |
| that passed the limit, and were judged only until then | 9,860 |
| ended with five ready voters unaided | 60,164 |
| after `replace` | 2,745 |
| after `recover`: superseded or foreign storage / manual / three addresses vanished / beyond the limit / two bare slots | 18,199 / 12,282 / 3,720 / 1,852 / 1,038 |
| took over 20 s to recover | 151 |

| faults | |
|---|--:|
| messages lost / late / repeated | 12,991,125 / 8,190,094 / 4,395,920 |
| partitions / one-way / three slots alone after backups / only Raft's traffic lost | 113,253 / 79,652 / 77,549 / 40,522 |
| crashes / resignations / moves / drains / pauses | 152,199 / 65,853 / 65,653 / 65,686 / 178,790 |
| power cuts of one host / of all | 95,925 / 34,065 |
| disks stalled / full / rotted or truncated | 79,897 / 34,762 / 36,707 |
| failed syncs / other failed system calls | 11,923 / 25,708 |
| copies started: current / of a paused voter / old / hard-linked / same directory | 65,200 / 65,697 / 22,985 / 45,596 / 65,281 |
| restarts on a backup / on an empty disk | 36,276 / 36,326 |
| directories deleted / restored / overwritten / swapped between slots, under a running voter | 18,841 / 18,902 / 19,032 / 12,745 |
| wall clock jumps / processes with wrong timers / forged seals / false probes | 41,065 / 132,063 / 4,251,389 / 312,671 |
| `replace` / `recover` obeyed | 210,218 / 51,446 |
| of the faults, aimed at a system call | 350,049 |
| at a challenge / reseal / replace / admit / retire / seat / abandon | 7,236 / 5,882 / 6,403 / 13,853 / 9,583 / 10,383 / 952 |
| at a promise / request to report / report / `Found` / founding / an era's first commit | 5,632 / 2,521 / 2,348 / 345 / 341 / 270 |

| what the protocol did | |
|---|--:|
| entries committed / elections / snapshots installed / checkpoints | 15,164,651 / 349,254 / 165,183 / 1,097,540 |
| writes / reads / pipelined plain commands answered | 7,974,450 / 5,934,422 / 3,865,995 |
| `UNKNOWN` or no reply / answered writes repeated / expiry events / aliases added | 773,230 / 236,170 / 404,191 / 169,973 |
| admitted / seated / abandoned / resealed | 319,466 / 249,627 / 24,012 / 123,644 |
| retired while still alive / by itself as leader | 55,004 / 95 |
| claims refused: incumbent answers / superseded / foreign | 163,340 / 86,123 / 6,689 |
| refused at the gate: superseded / older era / impostor / a retired proposer's entry | 368,207 / 28,124 / 3 / 5 |
| `/readyz` asked of a superseded incarnation / said yes while the run was judged | 52,656 / 0 |
| roll calls called / founded / in effect, each including the 100,000 of `form` | 238,187 / 183,471 / 176,869 |
| fifth promises with 0 / 1 / 2 / more unsound slots | 126,379 / 17,433 / 47,083 / 12,229 |
| incarnations ended by their disk | 118,296 |
| forks latched | 0 |

Three impostors should be impossible, so we looked for them: all were in seed 86819, a run that had passed the limit. No random run latched a fork,
and only five met a retired proposer, so those two rules rest on their scenarios.

## What it found
[bugs.md](bugs/README.md) has eleven lines from this work. Random seeds found six, all of liveness or of advice to the operator, within their first ten thousand. Writing scenarios found three more.
**The two worst were found by reading**: a late founding that pruned its successor's files, and a message too large for a link. Each was then reproduced by a script before it was fixed.
No random seed has ever broken a safety check on the real code.

## What random search does not find
Clean seeds are weak evidence, and the mutants say how weak. `go run ./tools/mutants -seeds 500`:

| mutant | its named test fails on | random seeds |
|---|---|---|
| a reused Raft id | `id-reused` | seed 1: `id-reused` |
| one boot key for two Raft nodes | `id-reused` | seed 5: `liveness` |
| no gate | `liveness` | seed 4: `panic` |
| no gate on the receiver | `panic` | seed 4: `panic` |
| no gate on applied entries | `retired-proposer` | **none of 500** |
| a learner may be ready | `unseated-ready` | seed 1: `unseated-ready` |
| retire needs no third voter | `script` | **none of 500** |
| no new seal for a copied voter | `liveness` | **none of 500** |
| a roll call of three slots | `fork` | seed 4: `liveness` |
| a roll call of four slots | `fork` | seed 4: `liveness` |
| no recheck | `fork` | **none of 500** |
| a term not inherited | `fork` | **none of 500** |
| the directory read only once | `fork` | seed 70: `fork` |
| a founding in a new subdirectory | `self-harm` | **none of 500** |
| silence taken for death | `fork` | **none of 500** |
| promisers need no accounting | `fork` | **none of 500** |
| no memory saved from a lost directory | `fork` | **none of 500** |
| pruning what is there now | `script` | **none of 500** |
| no latch when eras have forked | `liveness` | **none of 500** |
| versions not raised by a founding | `script` | **none of 500** |
| no check that a synced file is in place | `script` | **none of 500** |
| an acknowledgement before the sync | `thin-commit` | seed 1: `thin-commit` |
| an append without a sync | `thin-commit` | seed 1: `thin-commit` |
| a read without a round | `script` | **none of 500** |
| cached readiness | `superseded-ready` | seed 6: `superseded-ready` |
| IDs forgotten by snapshots | `script` | seed 6: `diverged` |
| a proposed write told no | `script` | seed 20: `miscounted` |
| log time that follows a process's clock | `script` | seed 6: `feed` |

That was at `8932883`; `script` means one of the scenario's own demands. Named tests catch all 28, and 500 random seeds only 14. They miss nearly every rule that takes
several faults in one order, and catch a short roll call for its liveness before its lost write. For the roll call, trust the scenarios and [the model](model.md) first.

The mutants also tested the tests. Five scenarios passed with the rule that they were named for removed, and were rewritten. The stale-read one taught most: a deposed leader with any
session about to expire, or any write waiting, puts its reads in an entry, which hid a missing read round. That is why some runs have no expiries, and why a pause may stop the clock.
