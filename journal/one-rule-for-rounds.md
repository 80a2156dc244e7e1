# One rule for rounds, and a shorter receipt
<!-- topic: speed -->

**Chosen:** one measure of load and one pure rule begin a round. Groups no longer align their rounds, and a witness no longer gathers notes. One that several groups share overlaps its rounds, and has a spare follower.
Voters use `SCHED_BATCH` until the machine is saturated. A note for reads repeats the last base. [The interval](rounds-by-rate.md) has since been changed, and light groups align again. This replaces [round-interval.md](round-interval.md) and most of [aligned-rounds.md](aligned-rounds.md).

## The problem and its roofline

In `ten` a write took 6.4 ms: 0.7 for the generator's tick, 2.2 waiting for a round, and 3.3 to 3.6 for the receipt, beside a commit of 2.0. Five rules chose when a round began, by three meanings of "busy", and the simulator ran only some.

A command costs 53 µs of CPU, a group's round 1,360, and a witness's 2,000 to 2,700. So `ten` has 245 µs only with an interval of 4 ms, which leaves 0.6 ms for a receipt under a median of 3.5. One uncontended sync takes 0.5.
**No interval meets both targets.** With no receipts at all, and rounds of 2 ms, it had 3.6/6.9 at 294 µs. `idle` with no receipts had 1.8/4.7 at 339 µs. The rule aims at latency, and `round_interval_ms` trades that back for CPU.

## The rule

A wait of I costs a request I/2, and a group's share of the machine falls as 1/I. Queues grow as 1/(1−u) at a load of u, so the best I does too. The interval is 6 ms × u/(1−u), at least 1 and at most 16.
It is also at most twice what a round takes, since the load may be somebody else's. A measurement moves u by a third in 250 ms: whole steps would oscillate, since the loop's gain is about 1.5.

## Each change by itself

[The patch](patches/one-rule-trials.diff) has the switches: `tools/measure/trial.sh ten base rude direct`. **Each figure is one window of 1.5 s** on an idle virtual machine of 32 cores, with 3,000 sessions a group in `ten`, `forty` and `idle`.
Windows drift by 0.5 ms, so smaller differences mean little. No answer was wrong. Times are write p50/p99 in ms, and µs are the voters' plus the witnesses'. *Dozen* is twelve groups at 540,000 JSON commands a second, which kept the machine 75% busy.

The first sitting was on edbca18c, with witnesses of five slots.

| `ten` | writes | µs | receipt |
|---|---|---|---|
| edbca18c | 6.5/13.2, 6.6/10.9, 6.1/9.9 | 217 to 238 | 3.2 |
| staggered, with no gathering | 6.8/14.0 | 280 | 3.7 |
| and overlapping rounds in the witness, whose leader syncs late | 6.4/11.5 | 306 | 3.2 |
| staggered, at 2 ms | 6.1/13.1 | 350 | 4.1 |
| the same, with no syncs in the groups (unsafe) | 5.8/11.5 | 306 | 3.7 |
| the same with syncs, `SCHED_BATCH`, and three small savings | **4.8/8.0** | 318 | 2.8 |

**The first guess was wrong: the witness does not mainly wait for the groups' syncs.** With none, its round still took 1.3 ms more than its own sync. Its threads wait for processors, on a machine that is two thirds idle.
This kernel is started with `sched_vcpu_pack`, which presumably runs a woken thread beside its waker, so other kernels may gain less from `SCHED_BATCH`. That policy [had been refused](aligned-rounds.md#what-was-not-kept) because it hurts beside busy neighbours, so it now ends at a load of 0.9.

The second sitting had witnesses of six slots, of which four must sync, and the rule with 4 ms in place of 6. `ten` then took 5.6 to 6.3, `idle` 2.5 to 2.9, `four` 8.6 to 9.2, `forty` 17 to 24, and the dozen 18 to 21.

| controller | with it off | so |
|---|---|---|
| `Adapt`, `Least`, `Phase`, gathering | see above | replaced by the formula |
| detection of closed loops, with four constants | | replaced by "no request arrived during the last round" |
| that clause | the same in `ten` and `idle` | kept for a client that waits for each answer, which no row has |
| the wait for the last round's syncs | `ten` 5.5/9.2, the same. `four` 8.7/15.4 for 7.9/12.1 | kept |
| a full round at 256 operations | with 512 or 2,048, `half` the same. The dozen had 19.5/35 with 512, and 19.7/48 with 128 | kept |
| `haveRoom` | the same in `ten` and `half` | kept, since it bounds memory under overload |
| two prompt followers | `ten` 6.8/12.1, and 130 µs more | kept |
| the same in a witness | `ten` **5.2/8.5**, and 20 µs more | a shared witness has one more |
| a hedge of 2 ms, against 6 | `ten` 30 µs less with 6. `four` 8.6/13.5 for 9.0/14.7 | 6 ms. A stalled follower now delays one round by that |
| few groups share one witness | `ten` 0 to 0.3 ms quicker, and 27 µs more | kept |
| busy groups use both | `four` 9.1/21.8, and the dozen 41/98 | kept |
| `SCHED_BATCH` | `ten` 6.4/11.6 for 5.6/10.2, and 7.1/15.4 for 6.2/13.7. `half` 12.7/20 for 13.6/21. The dozen the same | kept |
| a note for reads repeats the base | `idle`'s reads 2.9 for 2.4, and 50 µs more. `ten` the same | kept |
| express rounds | `ten`'s creates 12.3/18 for 11.6/17. `four` the same | kept, since they add no round |

Express rounds did add two fifths to the dozen's, because each full round forgave the debt. A full round now earns none. An interval of 1 ms gave `idle` 2.7/5.0 at 676 µs, against 2.9/5.7 at 871 with none, and 3.3/5.2 at 463 with 2 ms.
With 8 ms at half load `forty` had 14.5/29, and with 2 ms 26/49, while `four` had 9.3/16 and 8.2/15. So 6 ms is a compromise.

**A leader that waits reads no clients, so it used to sleep through a full round.** The dozen's had 380 operations. The interval now ends when the round should be full, by the recent rate.
On five crowded cores that were 85% busy with two groups at 35,000 a second each, five alternating windows had medians of 13.1 to 18.3 ms (14.3 in the middle) against 15.7 to 18.3 (17.8), for about 2 µs more. Rounds of 1,024 had 20.4.

A witness's rounds that merely overlap gained nothing (6.2/12.4 for 6.0/12.7), since its leader hears nobody while it syncs. With the sync on another thread `four` had 7.7/12.7 for 8.6/13.5, and with a late sync `ten` had 4.9/8.3 for 5.5/9.5.
On those five cores, with four light groups, a receipt took 1.8 times as long as a commit. With the spare follower and the sync on another thread it took 1.55 times, and with overlapping rounds too, 1.4.

## Notes sent straight to a witness's voters

`direct` in the patch is only a cost model. A leader sends each note to four of six voters, which append it to a file, sync, and answer. Nothing reads the file.

| | through the witness's leader | the best such variant | direct |
|---|---|---|---|
| `ten` | 6.0/12.7, 5.5/9.5 | 5.2/9.9, 4.9/8.3 | 4.6/9.5, 4.1/7.8 |
| `idle` | 2.8/5.2 | 2.5/4.9 | 1.9/4.2 |
| `four` | 8.6/13.5 | 7.7/12.7 | 6.5/10.9 |
| `forty` | 18/36 | 14.5/29 | 14.2/27 |
| the dozen | 18/30 to 29/110 | | 25/74 |

It gains a quarter over a witness that waits, but 12 to 16% over one that does not, and 24% only in `idle`. Tickets, pledges and a Take's version all assume a linearizable record, and an acceptor's disk would carry a vote. So it was not taken, and no model of it was written.

## Reads

`spec/witness.pml` already lets a note have any committed entry of its term as its base, with that entry's list. A repeated base is one of those, so long as the list and the holdings are unchanged. It is repeated for at most a second.
A read in a round that writes still waits for the syncs. Extra rounds of reads cost half as much CPU again in four groups, and made `ten`'s writes slower.

## Against the targets

6e0d66b7 and edbca18c ran in turn, three times, for 4 s with 3,000 sessions a group. The later build has other changes too, such as six-slot witnesses and compression. No call failed.
Brackets give the cores that the host stole, where that was one or more. **Those runs say little, and they include all of `forty` and all of edbca18c's `ten` and `zones`.** On a calm host edbca18c [had](runs/baseline-edbca18c.md) 6.3/10.8 at 260 µs in `ten`, and 13.2/20 in `zones`.

| row | edbca18c | now | µs, before and now | target |
|---|---|---|---|---|
| `ten` | 9.6/20 (1.0), 13.2/36 (3.9), 9.9/18 (1.8) | 6.4/11.3, 6.4/11.6, 5.4/9.9 | 264 to 325; 348 to 397 | 3.5/7 at no more CPU: **missed** |
| its creates, p99 | 36, 67, 30 | 18.8, 20.6, 16.3 | | 13: **missed** |
| `idle` | 4.0/7.8, 5.2/10.9, 2.9/5.4 | 3.4/6.3, 2.9/5.8, 3.3/6.8 | 767 to 904; 699 to 801 | 1.6/3 at half the CPU: **missed** |
| `zones` | 18/53 (3.5), 24/43 (6.6), 22/80 (5.8) | 23/45 (9.6), 8.7/14.4, 12.7/22 (3.1) | | within 2.5 of 6.2, its median with no delay: just met, in the one calm run |
| `forty` | 45/111 (2.9), 41/199 (5.3), 102/270 (7.9) | 196/598 (8.0), 39/115 (6.4), 33/79 (5.3) | 184 to 197; 176 to 207 | p99 under 15: **missed,** and the best calm window above had 29 |

So `ten` has gained less than a millisecond on a calm edbca18c, for a third to a half more CPU. A fixed interval of 4 ms took 286 µs in the second sitting. **Aligned rounds with `SCHED_BATCH` and six slots were never timed,** and may be cheaper at the same latency.
The witness's three changes were timed together only on the crowded cores.

What remains is in the receipt, which is still about twice a commit: two more hops, and a wait for the slowest of four syncs. Each sync is also three requests to this disk. Leaving the inode out took 0.8 ms off `ten` in the first sitting, but is not durable on every file system.
