# What a round costs
<!-- topic: speed -->

**The target was missed.** A group at 2,125 operations a second was to need at most 70% of `47451f2`'s CPU, with p99 no worse. At the same pace it has
about 15% fewer wake-ups, but 92 to 102% of the CPU. Only fewer rounds save much more, and they cost latency, so that is a setting: `round_interval_ms`.
[client-batches.md](client-batches.md) goes on from this page.

    go run ./tools/measure --secure costs --duration 12s

That prints what one second costs a group, through the Go client with TLS. Today's client cannot greet `47451f2`, so for that build
the greeting was cut out of `group.connect`, and `group.suspect` did nothing.

## Where it goes

A group had about 4,800 wake-ups, 740 syncs and 3,850 packets a second, for 250 rounds. These are shares of CPU from `perf`, on a 32-vCPU Xeon virtual machine that had other work too:

| | leader | a follower |
|---|--:|--:|
| the append: write, sync, and the checks after it | 23% | 33% |
| of which, reading back and `stat` | 2% | 5% |
| sending, with its delivery on loopback | 16% | 7% |
| `epoll_wait` | 9% | 7% |
| `recvfrom` | 6% | 1% |
| yielding, preemption and the runtime's monitor | 5% | 14% |
| the collector | 3% | 5% |
| setting timers | 1% | 1% |

The rest is Raft, TLS, parsing and applying, with no large item. The guess had been that the forty system calls mattered. They do not: what costs is
sleeping and being woken, and **half of all wake-ups are inside `fdatasync`**. On this ext4, which has no journal, each sync sleeps three times: for the data, the inode and the flush.
A small C program found 3.0 context switches and 94 to 111 µs for every variant: `O_DSYNC`, `O_DIRECT`, `O_NOATIME`, and with or without the checks.

## The trials

All are in 7413b87, chosen by `MUSTER_TRIAL`, and 306335c removed the losers. These ran side by side on the Xeon, once:

| | CPU, ms a second | wake-ups | syncs | write p99, ms |
|---|--:|--:|--:|--:|
| `47451f2` | 360 | 4,754 | | 6.6 |
| no trial | 355 | 4,793 | 744 | 6.4 |
| **`yield+beat+late=30`** | 318 | 4,192 | 724 | 6.6 |
| and `defer` | 318 | 4,231 | 728 | 6.6 |
| and `quiet` instead | 306 | 3,936 | 658 | 6.8 (reads 7.3, from 6.5) |

- **`yield`, kept.** `runtime.Gosched` wakes a second thread, and so does the preemption of a goroutine that has held its thread for 10 ms. The loop now calls the runtime's
  private `goyield`, and never waits for more than 9 ms at a time. [event-loop.md](event-loop.md) had refused that for 3%; the preemptions were not counted then.
- **`beat` and `late`, kept.** A heartbeat goes with a round, and is dropped if an append goes too. The delayed followers get their batch with the last round before it is due.
- **`defer`, lost.** Reading clients once a round, instead of in every turn, saved system calls and no time.
- **`quiet`, lost.** If no write is waiting when a round ends, the gap is counted from then. No write waits longer, and it saves a tenth of the syncs, but reads pay for it.
- **`listen`, kept.** Where rounds are quick, twelve can pass with no request arriving during one, and the pacer then took open-loop clients for closed-loop ones and rested
  for a second. It was seen with `defer`: at a pace of 5 ms, 713 syncs a second fell to 618 once the pacer also counted requests late in the gap.
- **`share`, kept.** A loop with long turns hands its syncs to another thread. On a crowded machine turns are long because they wait for a processor, so the loop now also looks at its CPU time. Its gain alone was within the noise.
- **A short time slice for the loop's thread** (95c5ded, removed in bf05b33) lets it preempt its neighbours. It added wake-ups and did not help p99 in the runs below.
- **Zeros are written 512 KiB ahead,** not 256, so that the larger delayed batches still count as [small records](log-writes.md). This was not measured alone.

## The result

At 6022d04, on an otherwise idle 32-vCPU EPYC, with all rows side by side. Three runs; in the second, the host was short of CPU.

| one group on four cores, client included | CPU, ms a second | wake-ups | write p99, ms |
|---|---|---|---|
| `47451f2` | 350, 431, 349 | 5,376, 5,782, 5,233 | 6.8, 18.3, 6.7 |
| **now** | 333, 441, 349 | 4,416, 5,122, 4,474 | 7.5, 16.8, 6.9 |
| `round_interval_ms = 5` | 310, 414, 331 | 4,007, 4,688, 4,056 | 8.8, 20.0, 8.0 |
| `round_interval_ms = 6` | 260, 355, 290 | 3,389, 4,005, 3,630 | 9.9, 15.9, 9.2 |
| `quiet` | 318, 414, 349 | 4,280, 4,817, 4,254 | 7.5, 15.7, 7.4 |
| the short time slice | 330, 466, 372 | 4,542, 5,885, 4,616 | 7.6, 15.1, 7.0 |

The pace also stretches when the leader is woken late. This is four groups on two cores, with twenty clients, which is more than those cores can carry:

| | CPU for each group | write p99, ms | elections |
|---|---|---|---|
| `47451f2` | 406, 412, 385 | 60, 66, 48 | none |
| no stretching | 410, 429, 401 | 100, 79, 103 | 2, 2, 3 |
| **stretching** | 368, 375, 347 | 84, 125, 70 | 3, 4, 3 |
| the short time slice too | 362, 367, 360 | 96, 94, 117 | 3, 3, 4 |

**Saturated, this build has a worse tail than `47451f2`,** and it changes leaders where that did not. [Fast failover](fast-failover.md) is the likely cause, but that was not shown.
It turned out to cause the elections. With one driver for both builds, [the tail is not worse](starved-leaders.md#the-tail).

## Afterwards: the collector

A voter at this load has a heap of 7 to 9 MiB, and collected it once or twice a second. It now lets up to 6 MiB of garbage gather. Two groups of each build, side by side
on the Xeon, three times: 303, 317 and 321 ms of CPU a second for `47451f2`; 308 each time before the change; 298, 294 and 294 after. Write p99 was 6.5, 8.4 and 7.5 ms for `47451f2`, and
6.7, 9.4 and 7.8 after. The largest voter had 45 MiB in a short run, against 41 earlier.

The trials saved a tenth, and the finished build saves less. Other features were added in between. In one noisy run, the commit just before the trials used 12% more than `47451f2`; the cause was not found.

## The peak

The same machine, one build after the other, with `costs --rate 200000 --duration 5s` and `ladder 260000 330000 --duration 3s`. Only the new build's client asks for positions.

| | leader at 200,000 a second, cores | the group | write p99, ms | longest wait at 330,000, s |
|---|---|---|---|---|
| `47451f2` | 1.17, 1.22, 1.14 | 2.59, 2.73, 2.61 | 12.1, 19.7, 16.1 | 2.1, 3.0, 1.4 |
| 6022d04 | 1.21, 1.27, 1.14 | 2.74, 2.88, 2.54 | 19.1, 110.6, 14.5 | 2.5, 3.3, 2.0 |

Neither kept up with 260,000. The backlog at 330,000 puts the new build's throughput 4 to 8% lower, client included, where 3% was allowed. A profile shows no single cause:
compaction takes 0.8% of a group, and hash slots 0.4%. In memory alone, a command takes 7 to 20% longer to parse, weigh and apply. The hash slot is now computed four bytes at a time, which these runs include.

### Counting instructions

The machine was too busy to time anything, so this counts instructions. Run a benchmark twice, with different `-test.benchtime`, and divide the difference by the extra commands:

    go test -c ./internal/serve/frontend
    GOGC=off GODEBUG=asyncpreemptoff=1 GOMAXPROCS=1 valgrind --tool=cachegrind --cache-sim=no ./frontend.test -test.run - -test.bench 'SteadyLoad$' -test.benchtime 3000x

| instructions for each command | `47451f2` | aa86c6a | 36554d8 |
|---|--:|--:|--:|
| `SteadyLoad`: parse, weigh, apply and reply | 6,804 | 7,565 (+11%) | **6,718** (−1%) |
| the same in capitals and with `SESSION.DESCRIBE`, as the Go client sends | 7,097 | 7,857 (+11%) | **6,939** (−2%) |
| `Store/sessions=22500`: the store alone | 3,613 | 3,785 (+5%) | **3,395** (−6%) |

The guess had been that the new features do some work twice. They do little of that. Weighing looks a record up only in a store that has held a large one, and applying
checks a hash slot only after a move. A write's hash slot is computed a second time for its remembered reply, but followers need that too, and it is not in the log.
The 760 extra instructions were spread over many functions, so they were won back in older code:

- **The first step, to 7,008.** An op's eight numbers are decoded in one loop, and a short field without a second call. An empty field is not copied. A header's
  first byte is checked outside its loop, a number of one digit is written directly, and an option is compared without being copied.
- **The second, to 6,718.** A command is first looked up as it was sent, in capitals or in small letters. A call is cleared in place, where it had been built and copied
  (105 instructions). An op's fields no longer pass through an array.
- **Not done: keeping a key's bucket from the prefetch.** It would save a hash and a look-up in cached memory, but an earlier op of the batch can change the chain, and every write would need another argument.

**This does not show that the peak is back, and it probably is not all back.** The peak was measured again [only much later](runs/one-machine.md#the-peak-of-one-group). In `perf` of a real group at 60,000 a second with TLS, after these changes,
reading commands is 4% of the voters' CPU, replying 3%, and the store 20%, much of that in cache misses. A tenth of their instructions is at most 3% of a group.
Copying bytes alone is 14%, for TLS, Raft's messages, the log and replies. The client took as much CPU as the five voters, and the 4 to 8% included it.
