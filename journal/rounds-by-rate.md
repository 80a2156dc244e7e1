# An interval that follows the rate, and what else a receipt could gain
<!-- topic: speed -->

**Chosen:** a light group waits twice as long as under [the first rule](one-rule-for-rounds.md), and above 2,000 operations a second the interval falls as the root of the rate. Rounds stay staggered, and the witness is unchanged.

## The problem

The first rule made `ten` quicker than edbca18c, but took 362 µs a command where that took 294. One constant served every group, though a round of `ten` has 8 operations and one of `four` has 80.

A round costs K, whatever it holds. At a rate of λ and an interval of I, a command pays K/λI and waits I/2. So for any price of CPU the best I goes as 1/√λ, as the size of an order does in a warehouse.
The interval is now 12 ms × u/(1−u) ÷ √(λ/2,000), at a load of u. Below 2,000 a second it no longer grows, since such rounds hold few requests, and a longer wait would mostly slow clients that wait for each other.

## Method

[The patch](patches/rounds-by-rate-trials.diff) has the switches, and `tools/measure/runs.sh` in it has a sitting's commands. Times are write p50/p99 in ms, and µs are the voters' plus the witnesses'. The machine was an idle virtual one of 32 cores, and no answer was wrong.
In the first sitting each figure is one window of 1.5 s. Those drift, so in the later ones **the variants took turns of 0.3 s under one load,** about seven times each. A variant then sees the others' load, and its CPU is good to about 4%.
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

**The guess that alignment would be cheaper at the same latency held for one fleet of three.** It halves the witness's cost, but thirty syncs then reach the disk together, and a witness that is once late stays late.
It also needs a wall clock, a gathering and an exception for large fleets: `forty` had 19.7/33 aligned at 8 ms and 36/119 at 6, against 12.0/23 and 14.6/28. So it was not taken.

Longer rounds cost `ten` almost no time, because fewer notes make a quicker witness: 2.9 ms for 3.5.

## What the longer interval broke

`TestALaggardThatTheQuorumNeedsIsSoonLevel` failed. A voter that the quorum needs got its large budget only 96 ms after the *last* round had begun, and sixteen rounds may begin, one in each interval.
The old rule had the same fault on a busy machine, where that made 350 ms. The time now runs from when the oldest round in flight became that, whatever piles up behind it.
