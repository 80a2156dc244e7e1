# A cheaper Go client, and calls with no goroutine
<!-- topic: the Go client -->

**The clients of a process share one poller and one watchdog, and a `Pipeline` makes calls with no goroutine for each.** At peak a command then costs the generator 10 µs in place of 18.
Where each call travels alone, it still costs 50 to 60, which is far from the 2.5 µs of a bare driver that sends in bulk and checks nothing.

## The problem

The client and the generator cost more than five voters at peak. Against servers that only answer, they alone had a write p99 of 15 to 19 ms at 425,000 commands a second, and 33 to 40 ms at 85,000 over forty groups.
So neither target could have been shown, whatever the voters did.

Figures are from an otherwise idle 32-vCPU AMD EPYC virtual machine, with TLS and three turns each. CPU is that of the whole process, with the generator and its checks. No call failed, and no answer was wrong.

## The design

| option | why, or why not |
|---|---|
| callbacks, run by the reader | One slow callback would hold up every connection, and one that made a call would deadlock. |
| a future for each call | Waiting for any of thousands takes a goroutine for each again. |
| **a queue of outcomes, with tags** | The program's code runs only on its own goroutine, and a call needs no closure. |

Repeats, lost writes and doubtful IDs have subtle rules, which we did not want to write again as a state machine. So only a call's first attempt goes without a goroutine.
If that is not answered, or the context ends, a goroutine enters the ordinary loop at that point. The stop function of `context.AfterFunc` decides the race between the two.

## Each change by itself

Each row includes those above it. These are µs for a command, with `measure --secure --floor` on eight cores, for 2 s. *Spread* is `--fleet 10 load --clients 100 --sessions 400 --ballast 0`,
and *peak* is `load --plain --clients 8 --rate 150000 --sessions 2000`.

| | spread | peak | write p99 at peak, ms |
|---|---|---|---|
| before (3bd1acbb) | 82, 72, 88 | 25, 25, 25 | 212, 157, 90 |
| one poller for the process (77c50d6b) | 73, 68, 70 | 21, 20, 19 | 13, 11, 10 |
| it reads short replies itself (241f7630) | 70, 58, 72 | 20, 17, 18 | 10, 9, 10 |
| a batch takes one system call (dd891307) | 73, 73, 74 | 20, 18, 18 | 21, 11, 10 |
| one watchdog (d1a3d1a5) | 68, 67, 67 | 18, 19, 19 | 7, 9, 12 |
| the pause runs during the reads; eight lanes (21f5f871) | 65, 69, 57 | 19, 21, 16 | 20, 18, 7 |
| fewer allocations (c1b93434) | 64, 60, 63 | 19, 20, 18 | 9, 27, 6 |
| **pipelines** (`--async`) | 63, 59, 60 | **10, 9, 10** | **5.2, 3.9, 3.8** |

Only the first and the last gain clearly more than the noise, and **the first helps only a process that has several clients.** The third gained nothing by itself, but lets a pipeline send without waiting.
Letting a blocking caller send its own lone call (db708312) gained nothing either: 122, 125 and 133 µs against 147, 112 and 129, on four crowded cores. It was taken out.

## What the generator can offer

These are with `--floor` on all 32 cores. The rows marked *before* are 82087679, from another machine of the same kind half an hour earlier.

| | | µs | write p50, ms | p99 |
|---|---|---|---|---|
| four groups, eight clients, plain, 425,000 | before | 18, 18, 18 | 2.4, 2.7, 2.6 | 15.4, 16.3, 18.7 |
| | `--async` | 11, 11, 10 | 1.9, 1.8, 1.7 | **4.7, 4.5, 4.2** |
| forty groups, 50 clients, 85,000 | before | 66, 66, 60 | 1.6, 1.5, 1.5 | 40, 36, 33 |
| | goroutines | 58, 54, 52 | **3.1, 3.0, 3.0** | 36, 29, 11 |
| | `--async` | 53, 53, 51 | 1.6, 1.6, 1.6 | **4.4, 4.0, 4.3** |

**The tail at forty groups is the collector, and pipelines did not cure it.** With the standard 256 MiB of linked objects in the heap they had a p99 of 65, 56 and 4 ms (1155ec30).
One process allocates for fifty applications, and so collects far more often than any of them would. So `--async` also keeps no pointers in its ballast, as the plain load does. It shows what the voters can do, and not what a program with such a heap sees.

**Sharing the poller has a price.** Its [pause](client-delay.md) follows the wake-ups of the whole process, so fifty clients that had none now share a long one. That is the higher median with goroutines.

## Two collapses

- Two hundred clients on three cores once dialled 228,759 times, and did not recover within the run. Our reading is that handshakes made every group late for over a second, after which searches had no budget.
  The process's budget now holds for as long as the leader may only be slow. We did not reproduce that run, before or since.
- Of 500 clients that started together on crowded cores, 421 failed in `Dial`. Each tried another address whenever the last was slow, and so made up to five handshakes. Those now draw on the same budget.
  That was enough on two cores, but not on one. So a process now starts 32 clients at a time.

## Leads

- Where calls travel alone, a third of the time is the system calls, and on loopback a send also pays for its delivery. Only larger groups or fewer clients share those out.
- A look-up takes two goroutines, whose stacks grow. Pipelined look-ups and creates could be made of flights.
- `context.AfterFunc` and its stop are a tenth of a pipelined call at peak. One watch for each context would do.
- A shorter pause on a machine with many processors.

[A patch](patches/a-lone-calls-median.diff) partly mends the median of fifty clients in one process that use a goroutine for each call, which rose from 1.5 to 3.0 ms.
On 737668c3, in turn against `--floor` with forty groups, it gave 2.0 ms three times, for 3.3, 3.0 and 3.4. The generator took 54, 55 and 57 µs a call, for 60, 51 and 58.
It is not applied, since it has not been timed at the highest rates, where a shorter pause may cost throughput.
