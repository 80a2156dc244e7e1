# Aligned rounds, and what else shortens a receipt
<!-- topic: speed -->

[One rule](one-rule-for-rounds.md) has since replaced most of this.

**Chosen:** the groups that share a witness begin their rounds together. The witness has no pace of its own, and waits up to 1 ms for their notes.
On slow disks the interval leaves it time to finish. A leader may have sixteen small rounds unanswered, and sends each entry to a witness once. Busy groups use both witnesses.
The worst tail of large groups had another cause, [the sweeper](sweeper.md#short-strides).

This goes on from [round-interval.md](round-interval.md), where a receipt took twice as long as a commit, since a note waited for the witness's round under way.

## All together

These are `tools/measure/targets.sh ROW --sessions 3000 --duration 8s` on an otherwise idle 32-core virtual machine, in turn with 35405b9c. No call failed, and no answer was wrong.

| row | write p99 before, ms | after | µs a command before | after |
|---|---|---|---|---|
| `four` | 24.3, 26.1, 26.0 | **13.1, 13.8, 12.2** | 76, 75, 69 | 77, 79, 73 |
| `forty` | 39.7, 30.0, 29.3 | 31.5, 28.9, 33.8 | 163, 152, 148 | 152, 157, 150 |

With so few sessions the sweeper comes every four seconds in `four`, and not every thirty, so that overstates its share of the p99. [The runs with the usual sessions](runs/many-groups-737668c3.md) had busier hosts.

## Each change by itself

[A patch](patches/aligned-rounds-trials.diff) for 870371d0 puts every switch in a file that all processes map, so that one fleet can try one variant after another: `tools/measure/trial.sh 'ten base c=10+g=1000+w=0'`.
**Each figure is one window of 2 s,** with 3,000 sessions a group, on an otherwise idle 32-core virtual machine. There were two sittings, and nothing was read back. Such a p99 is rough.
Times are p50 / p99 in ms, and CPU includes the witnesses.

| `ten` | µs a command | writes |
|---|---|---|
| before | 258, 259, 264 | 6.4 / 12.9, 6.6 / 12.4, 7.0 / 11.6 |
| a witness with no pace, whose rounds overlap | 288 | 6.8 / 12.4 |
| and cohorts of five | 264, 273 | 6.8 / 12.5, 7.6 / 12.2 |
| and one cohort | 235 | 6.8 / 13.1 |
| cohorts of five, which the witness gathers | 238 | 6.1 / 13.0 |
| the same, with a witness for each | 266 | 6.0 / 10.6 |
| **one cohort, gathered** | 225, 296, 218 | 6.5 / 20.2, 6.5 / 20.0, 6.1 / 9.8 |
| the same, in the second sitting | 216, 204 | 6.0 / 9.0, 5.9 / 8.8 |
| and rounds of 3 ms | 286 | 5.7 / 13.8 |

The witness went from 600 to 1,200 rounds a second to 270. The window with 296 µs came at about 35 s, when the sweepers are due.

**A witness whose rounds overlap is worse on one machine.** Its leader hears nobody while it syncs, and its followers queue one sync behind another.
So a round still waits for the last one. But it now waits at most three times a sync, which matters where the followers are far away.

| `ten`, with syncs of 2.5 to 3.1 ms | a receipt | writes |
|---|---|---|
| before | 7.2 / 14.4 | 11.1 / 18.2 |
| a witness whose rounds overlap | 10.1 / 15.4 | 13.1 / 19.6 |
| one cohort, at 4 ms | 7.0 / 12.9, 7.2 / 12.2 | 10.6 / 17.3, 10.8 / 17.2 |
| at 5 ms | 4.9 / 10.1 | 9.5 / 15.8 |
| **at 6 ms** | 4.8 / 8.9 | 9.6 / 14.9 |
| and gathered for 2.5 ms | 4.9 / 9.7 | 9.8 / 15.9 |

A longer interval is quicker there. At 4 ms the witness is busy for nine tenths of the time, so once it is late it stays late.

On 31 virtual machines with a round trip of 2.6 ms, eight groups at 85,000 a second had these medians, each with all the changes before it: 18.9 ms at first, 19.5 with sixteen rounds, 18.4 with both witnesses,
and 16.6 with a witness that did not wait. Rounds of 2 ms were worse. Their clocks differed by 3 to 20 ms, so alignment did nothing. A witness therefore gathers only if most of its groups came together the last time.

Sixteen rounds gained nothing by themselves, but four would hold back a witness without a pace. They are allowed only while they hold under 1 MiB, since under overload nothing in a round can be overtaken or refused.

Each note used to repeat all that was neither committed nor acknowledged. With commits of 10 ms and rounds of 4, that is every entry two or three times. It now leaves out what is on its way. That was worked out and not timed, since on one machine a commit ends before the next round.

## What was not kept

| trial | result |
|---|---|
| `SCHED_BATCH`, so that a thread that wakes preempts nobody | **The best lead for `forty`.** At 8 ms and unaligned it gave 10.9 / 18.6 and 10.9 / 58, against 20.0 / 39, 14.1 / 26 and 14.1 / 24. With cohorts of ten it gave 10.2 / 18.6 and 10.4 / 19.5. But beside three busy loops on four cores of a crowded machine, p99 went from 19 to 26 ms to 36 to 42. A voter cannot tell what its neighbours are. To try it, start voters under `chrt --batch 0` |
| the same for followers only | 11.2 / 22.1 |
| tails of 256 KiB, and not 64 | No gain in `four`. One group at 180,000 a second went from 17.5 to 24 µs, and its median from 9.2 and 10.1 ms to 10.9 and 12.1. Notes still repeated entries then, so try it again |
| a read repeats the record's base, and costs the witness no sync | `idle` took 543 µs for 583 and 628, and 2.3 / 4.3 for 2.3 / 4.5. It helps only a group that has a witness to itself, which is too little for a new rule in the protocol |
| `idle` at 2 ms | 398 µs, but 3.2 / 5.0, and etcd's median is 2.9 |
| the delayed followers get their batch after a round's answers, and not as it begins | Nothing in `ten`, and 0.1 ms off a receipt in `four`. It seemed to mend the p99 there, but those windows had merely missed the sweeper |
| eight times the room for garbage; a hedge of 6 ms; a `stat` with no times; no pause in the client; huge pages for the program's code | nothing beyond the noise |
| huge pages for the heap | collapsing them stalled the voters into ten elections |

A profile of three groups is flat: 25% for appends, 16% for sending, 7% each for waiting, applying and reading commands, and 4% for allocating. A fifth of an append is for the file's inode.

## What separates each row from its floor

- **`ten`.** Its p99 is about 4 ms of waiting, 2.5 for the receipt, and 2.5 in the client and the generator, whose tick is 1 ms. A shorter wait costs more CPU than the target allows, so the two targets pull apart.
- **`forty`.** The machine is two thirds busy, and 210 processes share one virtual disk. A sync takes 2 to 3 ms and a receipt 5 to 8. Larger groups are the remedy.
- **Slow syncs.** Three runs of 5 s beside those above had a p99 of 16.3, 16.1 and 15.0 ms: 6 of waiting, a receipt of 5 to 9, and the client. `SYNC_DELAY=1.5ms` makes an aligned sync take 3 ms, and not 2.
- **`idle`** spends idle cores on rounds of 1 ms, to match etcd, and half of that CPU is its witness's. `round_interval_ms` takes it back.
- **A create with aliases** takes [two rounds in turn](aliases-in-one-round.md).
- **Across machines,** a receipt is two round trips where a commit is one. A witness's followers could answer the group themselves. Groups could also take their phase from their receipts, and need no clocks.
- When both witnesses are slow, hedged notes add to their load. Hedging has no budget.
