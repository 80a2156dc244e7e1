# When a round begins, and who is sent it
<!-- topic: speed -->

**Chosen:** a busy leader begins a round every 4 ms, or at once when 256 operations are waiting ([peak.md](peak.md)). It sends the round at
once to two followers, and to the other two with the next several rounds.

## The problem

At the target a group does 2,125 operations a second, so a round that begins as soon as anything is waiting carries two
or three of them, and still costs five wake-ups, five syncs and eight packets. The baseline (c06113b) took 20 cores for
20 such groups and missed 15 ms. That case, not the peak, decides what a fleet costs.

One part was in the design from the start: reads ride on a round's entry and run at its place in the log. That needs no
second exchange, and keeps a connection's reads and writes in order with no bookkeeping.

## The options

| | commit |
|---|---|
| rounds at once, to all four followers | c06113b |
| paced, to all four | 47018cc |
| paced, to two at once and the others later, with a hedge | 5ad4706 |

Those commits differ from today's in much else, so the three were measured again on one (98e2667) by setting `Timing.Pace`
and `Timing.Lag` to zero or leaving them. Five 8-vCPU machines 2 ms apart, 40 groups, 85,000 operations a second, fresh data for
each run, 12 s, in turn three times. Every answer was checked.

| | voters' cores | write p50, ms | p99 | p99.9 |
|---|---|---|---|---|
| at once, to all | 14.4, 14.2, 14.5 | 9.0, 9.3, 9.2 | 15.5, 15.0, 14.6 | 205, 85, 18 |
| paced, to all | 10.2, 10.4, 9.9 | 8.4, 8.5, 8.3 | 12.2, 12.2, 11.8 | 66, 15, 14 |
| **paced, to two** | 8.3, 8.2, 7.7 | 8.3, 8.1, 7.9 | 12.0, 11.6, 11.9 | 15, 14, 29 |

The guess was that pacing buys CPU with latency. On a quiet machine it does: four groups on one had a median of 3.4 ms
unpaced and 6.1 paced. At the density that anyone would run, waiting made writes *faster*, because the queues that it removes
were longer than the wait. And sending to two was expected to lengthen the tail, since three of three must answer where
three of five would do. With the hedge it did not, within the noise of these runs.

## What sending to two costs

- **Slack.** A saved write is always on three disks, as promised, but it reaches the other two up to 48 ms later. For that long, losing
  two disks leaves one copy where it would usually have left three.
- **Failover.** A voter that lags cannot win the election, and each that tries first costs 30 ms. The prompt followers start as the
  two next in line, so that is rare: the gap after `kill -9` is in [the benchmarks](runs/first-benchmarks.md).
- **A follower that stalls** delays the round in flight by the hedge, twice its usual time and at least 2 ms.

Letting the other two skip the log and keep only snapshots would save two fifths of the disk's bandwidth, which is what limits
one machine. It was not built: it would make three copies the rule and not the minimum.

## Clients that wait

Pacing gathers nothing from a client that sends one request at a time; it would only hold it to 250 a second. Such clients never
send while a round is in flight. After twelve rounds without an overlap the pacer rests for a second, and then tries again.

## What went wrong

- **The pace set the peak.** At 200,000 a second a 4 ms round is so large that each stage waits for the one before. Rounds now begin when
  they are full; [event-loop.md](event-loop.md) has the figures.
- **Joining appends had no bound,** so a follower far behind was sent one message too large for the link, and the leader panicked. See [bugs.md](bugs/README.md).
- **A wrong guess about the hedge.** While two machines of six restarted, the median write took 57 ms, just over the longest hedge. The first
  dispatcher took its hedge from the time of whole rounds, which include the hedge, and that feedback looked like the cause. 28f8209 times each
  follower instead, and makes the two quickest prompt. It is simpler to reason about and stays, but it was not the cause: restarting two machines of
  five gave a p99 of 210 ms before (one run) and 182 and 186 ms after. What is left is most likely 80 voters catching up at once from
  the three machines that serve everything meanwhile; that was not shown.
- **`replace` of a busy leader** missed its 100 ms. The retired process rereads its directory before it redirects its clients, which looked like the cause. Making it
  redirect for 100 ms first showed no gain on a busy machine at 80,000 a second (46 to 224 ms in ten tries, against 54 to 131), and little with 250,000 sessions (79 to 145, against 82 to 245),
  so it was not kept then. The cause is in [catch-up.md](catch-up.md).
- **Smaller late batches** (`Lag` of 12 ms) gave 14.1 ms for eight groups at 450,000 a second, against 15.4 and 21.6; a pace of 2 ms gave 16.0. Those
  are single 20 s runs, and the spread between two equal ones is larger than either difference. Neither was kept.
