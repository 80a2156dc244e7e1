# An interval that follows the rate, and what else a receipt could gain
<!-- topic: speed -->

**Chosen:** a light group waits twice as long as under [the first rule](one-rule-for-rounds.md), and above 4,000 operations a second the interval falls as the root of the rate. Up to twenty light groups begin their rounds together, on a beat of 4 ms.

## The problem

The first rule made `ten` quicker than edbca18c, but took 362 µs a command where that took 294. One constant served every group, though a round of `ten` has 8 operations and one of `four` has 80.

A round costs K, whatever it holds. At a rate of λ and an interval of I, a command pays K/λI and waits I/2. So for any price of CPU the best I goes as 1/√λ, as the size of an order does in a warehouse.
The interval is now 12 ms × u/(1−u) ÷ √(λ/4,000), at a load of u. Below 4,000 a second it no longer grows, since such rounds hold few requests, and a longer wait would mostly slow clients that wait for each other.

## Method

[The patch](patches/rounds-by-rate-trials.diff), for 8897472b, has the switches, and `tools/measure/runs.sh` in it has a sitting's commands. Times are write p50/p99 in ms, and µs are the voters' plus the witnesses'. The machine was an idle virtual one of 32 cores, and no answer was wrong.
In the first sitting each figure is one window of 1.5 s. Those drift, so in the later ones **the variants took turns of 0.3 s under one load,** three to nine times each. A variant then sees the others' load, and its CPU is good to about 4%.
*Dozen* is twelve groups of JSON with 16 clients, and 50,000 sessions each.

## The roofline

| mean ms from the round's beginning | `idle` | `ten` | `crowd`, noise |
|---|--:|--:|--:|
| a follower has the entry | 0.4 | 0.5 | 1.4 |
| it has synced | 1.0 | 1.6 | 2.5 |
| the leader knows of the commit | 0.7 | 1.8 | 3.2 |
| the witness has the note, since that was made | 0.2 | 0.4 | 1.3 |
| the witness's own round | 0.7 | 2.1 | 2.3 |
| **the round is answered** | 1.1 | 2.9 | 7.3 |
| a write's median, with the interval, client and generator | 3.1 | 6.3 | 13.4 |

The leader's figures are from the start of a turn, so they leave its own inline sync out. A sync is three requests in turn, for the data, the inode and a flush. In `ten` the disk takes 0.5 ms over them, and the other 0.5 goes to being woken three times.
**Voters wait for a processor about as long as they run,** on a machine that is 70% idle. Under the dozen it never showed more than 85% busy, even when calls took seconds.

A round of `ten` is three syncs, five messages with their answers, and about 19 wake-ups, each on a cold cache. The profile is flat: 24% for appends, 17% for sending, 8% for allocating and 7% for waiting. Nothing that could be removed is worth over 3%.
So CPU is bought only with time. A millisecond of the median buys about 90 µs by a longer interval, and 20 by a thriftier witness. **3.5/7 at 294 µs is out of reach:** the generator's floor and one receipt already make 4.1.

## `ten`: each change by itself

| | first sitting, two fleets | second sitting |
|---|---|---|
| the first rule, about 2.7 ms | 5.3/9.5 at 346; 5.1/9.3 at 325 | 6.2/10.9 at 356 |
| **staggered, at 3.8 to 4 ms** | 6.0/10.6 at 271 (the witness's leader syncs late) | **6.3/10.9 at 327** |
| aligned at 3 ms and gathered, with `SCHED_BATCH` and six slots | 6.3/13.9 at 283; 5.2/8.9 at 262 | 6.6/12.1 at 314 |
| the same, and the witness's leader syncs late | 6.2/11.8 at 289; 5.1/8.6 at 251 | 6.3/11.6 at 298 |
| aligned at 3.5 to 4 ms | 6.4/11.2 at 244; 5.7/12.9 at 250 | 6.9/13.1 at 279 |
| each round begins 0.5 to 1 ms after the last receipt, which aligns groups with no clock | 6.2/13.0 at 317; 5.6/9.2 at 306 | |
| a witness whose rounds do not overlap, with no spare follower | 5.8/10.3 at 318 | |
| *at 3.8 ms:* no spare follower | | 7.0/12.4 at 304 |
| the witness's leader syncs on its loop | | 7.2/11.9 at 288 |
| the witness waits 0.7 ms between rounds | | 6.5/11.6 at 304 |
| the witness's threads have a slice of 0.1 ms, and so preempt | | 6.3/11.3 at 323 |
| no `SCHED_BATCH` | | 6.8/12.1 at 323 |
| *unsafe bound:* no inode in a sync | | 5.7/9.9 at 312 |

Longer rounds cost `ten` almost no time, because fewer notes make a quicker witness: 2.9 ms for 3.5. In the third sitting the new interval had 6.9/12.4 at 290 µs, and the first rule 7.0/13.4 at 348.

## The beat

Alignment halves the witness's cost, but thirty syncs then reach the disk together. It was as quick as the first rule in one fleet of three, **so it was at first refused, and that was wrong.** The longer interval alone then ran in turn with edbca18c, for 8 s each:

| cores stolen | edbca18c | the interval alone |
|---|---|---|
| 0.0 | 6.1/9.7 at 233 µs | 5.3/9.6 at 285 |
| 0.2 and 0.9 | 7.3/14.8 at 281 | 7.4/14.9 at 301 |
| 0.8 | 8.1/17.2 at 285 | 7.1/13.8 at 297 |

On a calm host the groups take 131 µs, and 29 more for each thousand rounds a second. A witness of staggered groups takes 60 to 80 whatever their interval, and one of aligned groups 35 to 50. So staggered rounds would need 7 ms to cost what edbca18c does.

The beat is the least alignment that will do. A group of under 4,000 operations a second moves its next round to the nearest multiple of 4 ms on the wall clock, if its interval is 2.5 ms or more. A shared witness begins no round in the first 0.8 ms of a beat.
It keeps no account of who is expected, as edbca18c's gathering did: a fixed 0.6 ms had 6.5/13.6 at 255 µs, against 6.6/13.5 at 259. A late note waits for no round, since those overlap. Express rounds would be off the beat, so such a group has none.

Only fleets of 2 to 20 groups keep it, and only below half load. Aligned, `forty` had 19.7/33 at 8 ms and 36/119 at 6, against 12.0/23 and 14.6/28. The dozen had 17.9/46 against 14.7/28. `four` had 8.4/16.9 at 74 µs against 8.3/14.5 at 84.

As merged, `ten` [has edbca18c's CPU again](runs/the-second-redesigns-beside-edbca18c.md), and gives back most of the first rule's gain in time. A witness gathers for at most two beats after its last round, since a reader found that a wall clock which stood still would stall it.
On five crowded cores, four groups took 271 µs with it and 283 without, and the witness had 528 rounds a second for 782.

## The other rows

| row | trial | result |
|---|---|---|
| `four` | the new interval, against the first rule | 12.0/26 at 100 µs with 3.0 cores stolen, against 11.8/22 at 90 with 1.7. That was with 2,000 for 4,000 in the formula, and had a fifth more rounds, which `four` has no CPU for. It now keeps nearly its old interval |
| `forty` | the same | 33/55 at 125 µs, against 168/over 200 at 207, with 6 to 8 stolen. A fixed 6 ms also collapsed, so it is bound by the disk's 31,000 to 47,000 requests a second |
| `idle` | no interval, 1, 1.5 and 2 ms | 3.0/8.9 at 715 µs, 3.1/6.3 at 656, 3.1/6.3 at 574, 3.6/6.7 at 512. The floor stays 1 ms, since 1.5 may only suit the generator's tick. A round takes 1.1 ms and the generator 1.4, so 1.6 is out of reach |
| `four`, `ten` | a witness with a slice of 0.1 ms, so that it preempts | Its round is a fifth shorter, for a sixth more of its CPU. The median gained 0 to 0.5 ms, so it was not taken |
| `four`, `ten` | a `statx` without times after each sync, so that one tick of the kernel's clock dirties the inode once | 0.2 ms off a receipt. The check for other writers needs those times |
| `four`, `forty` | *unsafe bound:* no inode in a sync | 0.9 ms off the median, and a third. It is still [not durable everywhere](log-writes.md#fewer-requests-for-a-sync-again) |
| `crowd`, `four` | a follower syncs before it applies | 0.3 to 0.6 ms off the commit |

A create with aliases still takes two calls in turn, so its p99 is 1.6 times a write's. Without express rounds `ten` had 19 ms for 18, since a leader that waits reads no clients.

**The carrier's own trials are void.** The host stole 2 to 9 cores in all four runs in which the variants took turns, and calls took seconds. These are leads for a calm machine, in mean ms until a round is answered, for eight groups at 704,000 and 784,000 a second:

| | | |
|---|--:|--:|
| as it is | 24.6 | 13.5 |
| a full round still waits for the interval (`free`), which makes 15 to 40% fewer, for 0.3 to 1 µs less | 21.5 | 13.0 |
| the witness overlaps its rounds at any load, for 0.1 to 0.5 µs more | 21.4 | 12.0 |
| no `SCHED_BATCH`. The load never reaches the 0.9 at which that ends | 21.3 | 12.6 |

In the calm first sitting, the dozen's commit took 5 ms and its receipt 7, of a median of 15 to 17. Its witnesses took 3 to 4 µs a command, and a third of that went on the tails.

## What the longer interval broke

`TestALaggardThatTheQuorumNeedsIsSoonLevel` failed. A voter that the quorum needs got its large budget only 96 ms after the *last* round had begun, and sixteen rounds may begin, one in each interval.
The old rule had the same fault on a busy machine, where that made 350 ms. The time now runs from when the oldest round in flight became that, whatever piles up behind it.
