# The delay that the Go client adds
<!-- topic: the Go client -->

## The problem

Through the Go client, a fleet's median write took 1 to 2 ms longer than through the first release's private driver. Every published figure paid that, and we
did not know whether it was the voters', the client's or the load generator's.

Unless stated, these runs had 20 groups on two 8-vCPU AMD EPYC virtual machines, and `muster bench --sessions 2000` at 42,500 calls a second on a third with 4 vCPUs. They lasted 5 to 8 s, and the
variants took turns against the same voters. No answer was wrong. Single runs had a p99 of up to 37 ms with no delay inside the client, so the medians say more than the tails.

## Where the time went

A temporary build timed four stages of every call. The third used the kernel's receive timestamp. These are means in ms, from two runs of each.

| | due, until the call begins | until it is written | reply in the socket, until it is read | until the call returns | write p50 | the process's cores |
|---|---|---|---|---|---|---|
| 47451f2's driver | | | | | 5.1, 4.8 | 0.47, 0.48 |
| the client, as at 493f4cb | 0.56, 0.56 | **0.42, 0.41** | **0.32, 0.31** | 0.04, 0.03 | 5.8, 5.8 | 0.77, 0.70 |
| the same, writing at once | 0.58, 0.58 | 0.00, 0.00 | 0.32, 0.33 | 0.04, 0.04 | 5.4, 5.6 | 0.80, 0.72 |
| the same, with no pause at all | 0.60, 0.59 | 0.00, 0.00 | 0.06, 0.07 | 0.02, 0.02 | 5.0, 5.0 | 0.77, 0.71 |
| that, with `--tick 200us` | 0.24, 0.23 | 0.00, 0.00 | 0.08, 0.07 | 0.02, 0.02 | 4.6, 4.5 | 0.85, 0.77 |

So the whole difference was the [pause between turns](go-client.md#turns), and at this load it saved no CPU. With 40 groups and 200,000 calls a second it cost 1.7 ms.
I had suspected goroutine wake-ups, which are the fourth column, and the collector. At 85,000 a second that ran for 4 to 5 ms in every 3.4 s, which can reach p99.9 but not the median.

The generator's tick adds 0.6 ms on average, and 1.3 to 1.9 at p99. It is still counted. The old driver had the same tick, so a finer one would have improved our figures and nothing else.

## What changed

**The pause follows the rate of wake-ups** (7dc664f). It used to be 2 µs for each call in progress, so a slow fleet made the client slower still. Now there is none below 50,000
reads and writes a second. Having none at any rate was tried: with 400 groups at 200,000 a second the median rose from 12 to 76 ms.

**A writer yields once before it takes a batch.** Without a pause, the client's machine sent 77,000 TCP segments a second instead of 47,000, because Go runs a woken goroutine next, and so every call
travelled alone. With the yield it sent 54,000. (These counts include a tunnel's own segments.)

**A late timer no longer lengthens the interval** at which a group's main client sends its batches (`CLIENT PACE`, d60faf7). Go's timers fire up to a millisecond late in an idle process, so a call waited
2.9 ms on average, where an interval of 5 ms should mean 2.5. Three runs of each, with the new pause:

| | write p50 | p99 | the voters' cores | segments sent a second |
|---|---|---|---|--:|
| 47451f2's driver, some minutes earlier | 4.9, 4.7, 4.7 | 8.8, 7.9, 8.5 | 4.0, 3.9, 4.0 | |
| the leader sets the pace | 5.0, 4.9, 5.1 | 10.7, 8.7, 23.8 | 4.5, 4.2, 4.5 | 53,000 |
| the client does, 5 ms after its last batch | 6.2, 6.3, 6.5 | 10.3, 10.4, 11.2 | 3.1, 3.3, 3.5 | 22,000 |
| the same, yielding after the timer | 6.1, 6.3, 6.5 | 10.4, 10.6, 11.0 | 3.4, 3.4, 3.1 | 21,000 |
| **5 ms after its last batch was due** | 5.7, 5.7, 5.9 | 9.5, 9.7, 9.7 | 3.4, 3.5, 3.3 | 22,000 |
| 4 ms after it was due | 5.0, 4.9, 5.0 | 8.4, 9.9, 9.7 | 3.7, 4.1, 3.8 | 26,000 |

What is left of the difference is that interval, which buys cheaper voters. On machines with CPU to spare, 4 ms gives the driver's median.

## 400 groups at 200,000 a second: still missed

With `measure --secure --stub --fleet 400 --cores 4` on one of those 8-vCPU machines, a call cost 17 to 18.5 µs, against 8 to 11 with 40 groups. The process then uses 3.5 of its four cores, and
every stage above queues for 1 to 3 ms.

- It made 84,000 writes and 57,000 reads a second, and those system calls were a quarter of the profile. The rest was spread thinly over the first touches of goroutines, channels and buffers, which suggests cache misses.
- A group gets one call in 2 ms, so a pause that 15 ms can spare gathers almost nothing.
- A collection took 12 to 31 ms, about every 1.5 s, and at that utilisation the backlog takes several times as long to drain.
- Waiting for a reply without also selecting on the context gave 17.2 and 17.4 µs against 18.3 and 17.8, and p99 21 and 33 ms against 41 and 39. It would have made cancellation late, and it still missed, so it was not kept.

Without the timing of stages, and on the other machine, the finished client cost 14.4 to 16 µs and had a p99 of 15 to 20 ms ([the runs](runs/earlier-benchmarks.md#through-the-go-client)).
A client of hundreds of groups should be given more cores, or fewer calls.
