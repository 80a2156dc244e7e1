# Elections on starved machines
<!-- topic: failovers and restarts -->

The allowance for starvation that this entry describes was later [replaced by a constant](timers.md).

## The problem

[Fast failover](fast-failover.md) replaces a busy leader after 70 ms of silence. A leader on a machine with too few cores is sometimes silent for that long.
On two cores, `TestStockClientsSeeOnlyRedirectsInAResize` failed in both of two runs with an `UNKNOWN`, and [the saturated runs](round-costs.md#the-result) had
3 or 4 elections and a worse tail than 47451f2.

## Why the elections happened

A trial build (145db63) recorded how late each of a leader's timers fired. It waited 440 ms, so that no election cut a record short.

- **The stalls are rare and long.** In that test the median lateness was 0.3 ms, the 99th percentile 9 ms, and the worst 86 ms. With six groups on two cores
  they were 0.2, 7 and 191 ms. In most long stalls the loop's thread spent much of the time in the kernel's run queue. So no mean tells a starved leader from a busy one.
- **They come in the first burst of load,** when the sessions are created, about a second after the group is formed.
- **Each is counted a second time.** Ten seconds later leadership returns to the preferred voter. Those returns, and not slow leaders, were the "elections" inside the measured time.
  No run on two cores had a hand-over for slowness.

## Making an election harmless

A deposed leader already answered a write that the next leader committed. It said `UNKNOWN` for the others when it applied the first entry of a later term.
But at that moment it knows: it has applied every entry before that one, and no entry of its own term can follow. It now redirects them (e827744).

They are not proposed again if it leads once more, though that would have been less code. After a long pause their IDs could have been forgotten.
A leader that wakes from such a pause used to give its rounds up at once, because their three seconds were over. It now has one more second to read the log.

## How long to wait

The rules were compared by replaying the records, and only the last three rows below were built. "Elections" counts the stalls that outlast the wait, in six runs of six groups on two cores.
The other columns are for six groups on a two-core EPYC virtual machine that was 76% busy, where a frozen leader should still be replaced within 200 ms.

| the wait | elections | median wait when busy, ms | time above 140 ms when busy |
|---|--:|--:|--:|
| 70 ms | 18 | 70 | none |
| 450 ms for the first 500 ms of load, then 70 | 17 | 70 | |
| the same, and 450 ms whenever much time is being lost | 7 | 70 | over 10% |
| the same start, then four times the worst recent lateness | 6 | 70 | over 10% |
| 130 ms for the first 850 ms of load, then 70 | 5 | 70 | none |
| 140 ms at first, and 70 plus four times the worst lateness beyond 3 ms, halving in 2 s (e5c6cc9) | 0 | 90 | 6% |
| the same, halving in 1 s (6810bce) | 0 | 82 | none; 1.5% with five groups |
| 130 ms at first, and above 130 only while much time is being lost (e90cb99) | 1 | 82 | none; 0.1% with five groups |

The leader sends the allowance with each message, in five spare bits. The followers cannot work it out: they see only silences, and a stall of 25 ms hardly lengthens one.

- **The first guess was wrong.** Earning the short wait for half a second did nothing, because the stalls came 580 to 850 ms after the load began.
  The 850 ms is fitted to those seven stalls.
- **The kernel's pressure figure was not used.** It averages over ten seconds, and was already 17% with only two groups on two cores.
- **The replay was too kind to 6810bce.** Real freezes on a busy machine took up to 241 ms (below), so e90cb99 added the last condition.
- **It was too kind to e90cb99 too,** which brought back elections in the first burst. **The final rule is that of 6810bce for a leader's first three seconds of load, and that of e90cb99 afterwards.**
  In ten short runs each, in turn, with six groups on two cores of a busy Xeon, 6810bce held 6 needless elections, e90cb99 held 10, and the final rule 6.
- **A follower that wakes late** waits up to 36 ms more, for the case that a whole machine stalled. Only the simulator has shown that to help.

## Two gaps of half a second

The logs of a run of the whole fleet at 09afd13 had two.

- A leader that was shutting down chose a successor that got its own SIGTERM 3 ms later. Writes stopped for 539 ms, until Raft gave the transfer up. The leader now chooses again at once.
- A leader stepped down, nobody succeeded it, and it was elected again 460 ms later. The likely cause is a candidate that won its pre-vote just before the leader ran again:
  its term deposes the leader, and the others refuse it their votes. The simulator reproduces that. Such a leader now campaigns after 15 ms, and its followers accept that.

When 30 machines were cut off in that run, gaps were up to 436 ms, and the logs could not say why. The line `elected leader` now has `leaderless_for`.

## The tail

**The worse tail was not the voters'.** The earlier table drove 47451f2 through a cut-down client, and the new build through the whole one. Here one driver, that of 47451f2, loads both.
They ran in turn on two cores of an idle EPYC:

    taskset -c 2,3 OLD/measure --muster BUILD --secure --fleet 4 load --duration 15s --connections 20 --sessions 5000

| | write p99, ms | the voters' cores | elections after the first, not counting hand-overs |
|---|---|---|---|
| four groups, 47451f2 | 70, 59, 66 | 1.18, 1.23, 1.23 | 0, 0, 0 |
| four groups, 6810bce | 35, 24, 39 | 1.07, 1.03, 1.08 | 0, 1, 0 |
| six groups, 47451f2 | 172, 164, 139 | 1.49, 1.59, 1.57 | 1, 4, 2 |
| six groups, 6810bce | 98, 47, 70 | 1.35, 1.35, 1.35 | 3, 0, 1 |

That was so before these changes too. On a two-core virtual machine with six groups, 09afd13 had 35, 25, 45 and 31 ms, against 102, 148, 78 and 90.
There, turning off both the latency comparisons and the busy leader's extra messages gave 43, 43, 22 and 26, so the plan to compare less often was dropped.
Turning off the Go client's search for a new leader did not help either. What remains is the Go client's own use of the two cores, which was not measured apart.

## The result

Through the Go client on an idle EPYC, in two paired benchmarks. These commits differ in other changes too. The final rule came after both, and was not timed there.

    taskset -c 2-9   measure --secure gap stop --rate 2125 --trials 2 --duration 44s --sessions 5000
    taskset -c 12,13 measure --secure --fleet 4 gap stop --rate 8500 --trials 2 --duration 44s --sessions 5000
    taskset -c 16,17 measure --secure --fleet 4 costs --duration 15s --connections 20 --sessions 5000    # and --fleet 6

| | 09afd13 | 6810bce | 6810bce again | e90cb99 |
|---|---|---|---|---|
| a frozen leader with cores to spare: gap, ms | 84 to 88 | 83 to 96 | 84 to 101 | 84 to 98 |
| the same with four groups on two cores, 45 to 75% busy | 100 to 194 | 128 to 226 | 140 to 241 | 140 to 176 |
| four groups and twenty clients: needless elections | 1, 0, 0, 0 | 0, 0, 0, 0 | 0, 0, 0 | 1, 2, 2 |
| and write p99, ms | 85, 35, 50, 42 | 43, 38, 52, 40 | 170, 59, 54 | 49, 36, 41 |
| six groups: needless elections | 0, 1, 0, 3 | 1, 0, 0, 0 | 1, 0, 0 | 0, 1, 1 |
| and write p99, ms | 332, 100, 180, 84 | 130, 124, 114, 106 | 255, 231, 277 | 72, 99, 96 |

The second benchmark's runs were a little shorter (36 and 13 s). So the price is about 40 ms on a failover when the machine is busy.
On the Xeon, ten runs of six groups held 16 needless elections at 09afd13, and 2 at 068aeda. `TestStockClientsSeeOnlyRedirectsInAResize` passed 24 times of 24 on two cores at 6810bce.

The final rule (97dc8ed) was tried only on two cores of the busy Xeon, with data in memory. Gaps were 106 and 84 ms with one group, and 130 to 173 with four.
With six groups they were 161 to 328 ms, against 283 to 384 at 09afd13, so **both miss 200 ms there.**

**Needless elections are rarer, not gone.** With six groups on two cores, a burst of load can leave a group with no word from its leader for 300 to 800 ms, and 47451f2 holds those elections too.
A stock client then sees a redirect. If leadership later returns, the old leader closes the connections that it redirected, which rueidis notices only at its next command.
