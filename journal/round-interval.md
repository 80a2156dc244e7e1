# Rounds that follow the load, and what a witness adds to them
<!-- topic: speed -->

[One rule](one-rule-for-rounds.md) has since replaced most of this.

**Chosen:** the interval between rounds is 1 to 16 ms, by how busy the machine is. A small round waits for the last one's syncs. Up to twenty groups share one witness of their pair.
A leader keeps its syncs on the loop until it uses 0.6 of a core.

Unless said otherwise, figures are **single runs** of 8 s of `tools/measure/targets.sh ROW --sessions 3000`, on an otherwise idle virtual machine with 32 EPYC cores. They had TLS and real syncs, and no answer was wrong.
Each table is one sitting, and sittings differ by a tenth or more. Times are p50 / p99 in ms, and CPU includes the witnesses.

The trials' code is in patches: [the first](patches/round-trials-1.diff) for eb0a1e41, [the second](patches/round-trials-2.diff) and [the first cohorts](patches/round-grid.diff) for 82087679, and [the last](patches/round-trials-3.diff) for 848f7146.

## Where a round's cost was

This is one second of the row `ten` before these changes, from each thread's `schedstat`. A group had 250 rounds in it, and a witness about 800.

| | CPU, ms | wake-ups | syncs |
|---|--:|--:|--:|
| a group's leader | 320 | 3,570 | 250 |
| its four followers | 237 | 3,290 | about 560 |
| a witness's leader | 354 | 3,410 | about 750 |
| its four followers | 534 | 6,940 | about 1,500 |

A sync sleeps three times [on this ext4](round-costs.md). So a round needs 15 wake-ups: seven in the leader, and four in each prompt follower. It had 27, and the witnesses added 8.
The syncs alone take about 60 µs a command in the groups, and 30 in the witnesses.

**The receipt was the slower half of a write:** 2.6 / 6.0, against 1.5 / 3.3 for the commit. A witness's leader began a round each millisecond, and was then in its next sync when its followers answered the last.

## Each change by itself

| first sitting | µs a command | writes |
|---|--:|---|
| `ten` | 344 | 7.0 / 12.7 |
| **the loop is loaded only above 0.6 of a core,** and wakes no helper below that | 292 | 6.2 / 10.9 |
| and a `stat` that asks for no time, so that a sync need not always write the inode | 298 | 6.2 / 12.9 |
| or a hedge of 8 ms, and syncs of up to 10 ms on the loop | 283 | 6.1 / 10.6 |
| `idle`, at 4 ms (an earlier sitting) | 333 | 4.3 / 7.1 |
| at 2 ms | 445 | 3.2 / 5.2 |
| **at 1 ms** | 643 | 2.5 / 5.1 |
| each round when the last has ended | 707 | 2.5 / 4.9 |
| `forty`, at 4 ms (an earlier sitting) | 828 | 5,013 / 5,177, and two thirds failed |
| at 8 ms, with slow syncs on the loop | 191 | 35 / 99 |
| at 10 ms, and one round at a time | 181 | 26 / 106 |

The last sitting had the cheaper generator. A star marks a run during which, or next to which, the host was short of CPU.

| last sitting | µs a command | writes |
|---|--:|---|
| **`ten`, as chosen** | 265* | 7.3 / 14.4* |
| with the groups split between two witnesses, as before | 297* | 6.8 / 12.4* |
| with rounds that do not wait for the last one's syncs | 255 | 6.6 / 11.0 |
| with no pace at the witness | 255 | 6.6 / 10.9 |
| with cohorts | 251* | 6.7 / 12.3* |
| with cohorts, and no pace or wait at the witness | 219 | 6.1 / 10.7 |
| **`ten` with 1.5 ms added to each sync,** which then took 2.5 | 253 | 11.3 / 18.3 |
| with cohorts | 247 | 10.8 / 17.5 |
| **`forty`,** which chose 12 to 16 ms, failed no call, and had five elections | 181* | 20 / 58* |
| with cohorts | 164* | 17 / 36* |
| **`idle`,** which chose 1 ms. An earlier sitting had 2.5 / 4.9 | 718 | 2.9 / 5.6* |
| **`half`:** 425,000 a second on four groups | 18 | 13.2 / 27.6 |

Sharing a witness took the pair from 1.6 cores to 0.5. **Waiting for the last round's syncs showed no gain for clients.** With slow syncs it took a witness's commit from 5.6 / 10.3 in an earlier sitting to 3.8 / 8.5, but notes waited longer for it.
With forty groups each witness took 0.85 of a core, and a receipt 8 / 39. In `half` the witness took 0.3, and a receipt 5.3 / 10.7 beside the commit's 4.7 / 10.3.

## Against the targets

| row | target | now | what separates them |
|---|---|---|---|
| `ten` | 215 µs, p99 under 8 | about 260, and 11 to 14 | 4 ms of waiting, 6 for the receipt, and the client |
| `forty` | p99 under 15 | 58 | the machine is 70% busy, a quarter of that for the generator |
| `idle` | 2.7 / 5.0 | 2.5 to 2.9 / 4.9 to 5.6 | met in one sitting of three |
| slow syncs | p99 under 15 | 18.3, as before | a note waits for the witness's round under way, and then for its own |

## Cohorts, which may yet win

In c3da27ca, five of a witness's groups begin their rounds at the same moment of the wall clock, and the witness waits up to 1.2 ms for their notes. It then has one round for each of theirs. That gained nothing in two sittings, and ec63a215 removed it.
The likely reason came later: three hedges in a row sent a group to its other witness for ten seconds, so every passing stall scattered the cohorts. A switch now needs 100 ms of hedges.
Since then cohorts have been better in all four pairs above. But those are single runs, and a cohort's syncs take 1.2 ms in place of 0.7 on a shared disk. They were repeated, and [cohorts won](aligned-rounds.md).

Other leads:

- A read after a write still moves the record's base, and costs the witness a sync. That matters only where one group has a witness to itself.
- A leader that is in its own sync hears nobody. A witness's leader might better leave its syncs to another thread.
- p99.9 was 13 to 18 ms in `ten` here, and 64 in one run with 22,500 sessions. That was not explained, and these runs end before any snapshot.
- No run had network delay, and the shares in `pace/interval.go` come from this one machine.

## What gained nothing

These were in a sitting whose host was short of CPU at first, so a small gain may have been missed.

- **Keeping the delayed followers from parking,** so that their syncs would not wake Go's monitor. Followers had 5,930 wake-ups in `idle`, against 6,100.
- **A leader that sleeps through its followers' answers** until the receipt. It had 1,590 wake-ups for 1,810, and could no longer time its followers.
- **2 ms for ten groups** took 366 µs, and gave 6.6 / 15.2. The receipt grew by what the wait had lost.

The disk was the first suspect for `forty`, where a sync took 5 ms. But 120 processes that do nothing else make 15,000 syncs a second at 0.7 ms each, and 30,000 at 1.4.
The machine was 80% busy, and each of a sync's three sleeps most likely ends in a queue for a processor.
