# One event loop, and a voter that wakes one thread
<!-- topic: speed -->

## The problem

At its share of the target a group handles 2,125 operations a second. The first working version spent 1.8 to 3.0
cores on that, far more than parsing, encrypting and applying them can explain. Most of it was threads being woken
to pass a few hundred bytes to each other. And 2,000 idle voters must fit in 4 cores, which is 2 ms a second each.

## What one wake-up costs

A throwaway program played a follower: receive 2 KiB, perhaps write and sync 4 KiB, reply. These are microseconds
of CPU (and context switches) for each message, with Go 1.26 on a 32-vCPU Xeon 2.3 GHz virtual machine, ext4 on a
virtio disk, shared with other work. One run of each, except where there is a range (three).

| how it waits | every 100 ms | every 4 ms | every 4 ms, with a sync |
|---|--:|--:|--:|
| reader, writer and disk goroutines; 4 threads | 180 (4.6) | 110 (4.5) | 284–362 (13) |
| one goroutine in `net.Conn.Read` | 131 (3.5) | 76 (3.4) | 218–281 (10) |
| own epoll set, ordinary `epoll_wait`; 2 threads | 364 (15) | 214 (10) | 385 (16) |
| **parked**: own set inside Go's poller, raw reads and writes | **66** (1.2) | **34** (1.2) | 217–301 (10) |
| raw `epoll_wait` | 495 (26) | 50 (2.2) | 251 (9.4) |
| **holding**: raw `epoll_wait`, and `runtime.Gosched` | | | **138–153** (6) |
| raw `epoll_wait`, and the runtime's private `goyield` | 521 (26) | 43 (1.6) | 124–171 (5) |

The first guess was the third row, the textbook event loop. It is **twice as dear as plain goroutines**. The reason
is in `runtime.sysmon`: the monitor thread sleeps while no goroutine runs, any ordinary system call wakes it, and it
then polls every 20 µs. There are two ways to avoid that, and they suit opposite cases. Parking never wakes the
monitor, until a sync does. Holding never lets it sleep, so that it stays at its slow 10 ms pace, which is wasteful
for an idle process. The loop therefore switches between them by its recent activity (`loop/poller.go`).

Making the disk's system calls raw too let a parked loop sync for 139 µs, no better than holding. It was not built:
a hung disk would then block the collector, and with it `/livez`.

That is also why no event-loop library is used. gnet and netpoll, judged from their designs and not measured, wait
with ordinary system calls, and neither speaks TLS. Here `crypto/tls` runs unchanged over a shim that returns a
temporary error when it has no bytes, and never fails a write (`loop/socket.go`).

## The real thing

All the alternatives are in b216f9d, chosen by `MUSTER_LOOP`, and were removed in 47c0514. The version with two
goroutines for each connection is 5ad4706. All have paced rounds and plainly appended logs. The machine was a
32-vCPU AMD EPYC virtual machine that ran nothing else. Three runs each, in order.

**At the usual load.** Nine fleets of two groups ran side by side, so they shared one disk and one moment. The
third run's host was overloaded (its CPUs waited 266 s in all, against 20 s and 1 s), and every p99 was 35 to 39 ms.

    go run ./tools/measure --fleet 2 --env MUSTER_LOOP=park ladder 4250 --duration 20s

| | cores for two groups | write p99, first two runs | largest voter, MiB |
|---|---|---|---|
| goroutines for each connection, Go's defaults | 1.93, 1.92, 1.75 | 17.7, 12.9 | 114–117 |
| **chosen** | **0.95, 0.81, 1.32** | 18.3, 14.5 | 75–82 |
| always parked (`park`) | 1.36, 1.29, 1.44 | 19.2, 14.1 | 72–77 |
| appends always on another thread (`handoff`) | 1.23, 1.18, 1.33 | 18.6, 13.6 | 76–79 |
| woken by clients between rounds (`nodoze`) | 0.99, 0.83, 1.37 | 18.9, 13.6 | 70–73 |
| `goyield` (`yield`) | 0.93, 0.77, 1.31 | 20.4, 14.3 | 71–78 |
| `GOMAXPROCS=2` | 0.97, 0.78, 1.51 | 19.5, 14.7 | 67–73 |
| `GOMAXPROCS=32` | 0.98, 0.83, 1.35 | 20.2, 14.8 | 73–95 |
| `GOGC=100` | 0.94, 0.79, 1.29 | 20.4, 14.7 | 84–98 |

The loop halves the CPU and does nothing for latency at this load: the goroutines' p99 was the best in both runs.
The memory column still includes the burst that loads the sessions. Over a minute on the Xeon the leader settled at
54 MiB and the followers at 49 to 53.

**Near the peak**, one group at a time: `ladder 250000 --duration 6s`. None of these holds 15 ms.

| | write p99, ms | cores |
|---|---|---|
| goroutines for each connection | 40, 62, 4850 | 4.05, 4.19, 3.99 |
| **chosen** | **26, 21, 46** | 2.60, 2.47, 2.86 |
| the loop writes alone (`alone`) | 30, 31, 196 | 2.36, 2.47, 2.67 |
| appends always on the loop (`inline`) | 69, 169, 324 | 2.40, 2.26, 2.52 |
| `GOMAXPROCS=2` | 29, 151, 167 | 2.61, 2.88, 2.79 |
| `GOMAXPROCS=32` | 35, 54, 45 | 2.88, 3.17, 3.06 |
| `GOGC=25` | 23, 39, 40 | 2.64, 3.13, 3.06 |

**A thousand connections that do not pipeline**: `load --connections 1000 --pipeline 1 --rate 60000 --duration 4s`.

| | write p99, ms | cores |
|---|---|---|
| goroutines for each connection | 17, 13, 17 | 5.87, 5.44, 6.20 |
| **chosen** | 14, 13, 40 | 1.75, 1.58, 2.21 |
| the loop writes alone | 1114, 1155, 2228 | 1.44, 1.51, 1.54 |

**Idle**, on the Xeon, from `/proc/PID/task/*/schedstat` over 10 s: 11.5 ms of CPU and 256 context switches a
second for a group with goroutines, 5.2 ms and 67 with the loop.

## The decisions

**Appends run on the loop, with a standby.** The choice seemed to be between a synchronous loop, which is cheap
but falls silent whenever its disk does, and appends on another thread, which cost 30 to 45% more. The first plan was
to make followers synchronous and leaders not. But a stalled follower also stops confirming reads, and voters that
share a disk stall together. So the voter keeps Raft's `AsyncStorageWrites`, and never knows where its job ran. The
loop runs the append itself, after sending the round, and if that takes over 5 ms another goroutine becomes the loop
(`loop/blocking.go`). It hands appends off from the start while they average over 3 ms, or while it has work of its
own to overlap with them; the `inline` row shows why.

The first rule was to hand off whenever syncs averaged over 1 ms. On a crowded disk, which is where CPU is also
short, that meant always: 1.33 cores against 0.92 for `inline` (Xeon, one run, side by side).

**Heavy turns share out their writes.** One thread is enough for everything but sending: a reply on loopback also
pays for its delivery. So when a turn has much to write, two helpers join the loop for that step alone
(`loop/flush.go`). Without them the event loop would have been a cliff that the goroutines did not have. [A crew](io-threads.md) has since replaced them.

**Four threads.** The number matters little at the usual load. At the peak two are too few, since the collector and
the append then queue behind each other, and 32 cost a tenth more.

**The collector's headroom follows the rate of garbage** (`server/runtime.go`). `GOGC=100` breaks the 64 MiB limit.
A fixed 25 would meet it, and is simpler, but cost 2 to 27% more CPU at the peak. That is a narrow win, for 50 lines.

**Sleeping through clients' input (`Sleep.UrgentOnly`) stays, and `goyield` does not.** Each saves about 3%. The first should save more with real clients, which do not
send on a shared 1 ms tick as the load generator does. `goyield` needs a `linkname` into the runtime.

## The peak was the pace

With reused log files and a faster session store, one group saturated above 300,000 a second, yet missed 15 ms well
before that. A round every 4 ms then carries a thousand operations, and each stage (read, send, sync, apply, reply)
waits for the whole of the one before. So a round now begins once it is likely to be full (`voter/flow/pace.go`). This is
write p99 in ms at 22fc25d on the EPYC with `fullRound` edited, three runs of `ladder 200000 250000 --duration 5s`.
Runs so short say nothing of a full window of remembered replies.

| operations in a full round | 200,000/s | 250,000/s | 8 groups, 600,000/s |
|---|---|---|---|
| no limit: always 4 ms | 12.8, 14.9, 13.7 | 14.4, 19.1, 17.2 | 54, 24, 26 |
| 512 | 10.7, 12.5, 12.6 | 16.5, 17.9, 15.5 | |
| 256 | 10.3, 11.5, 11.6 | 13.4, 14.5, 18.0 | 22, 23, 21 |
| **256, and a loaded loop wakes for all input** | 10.1, 11.0, 10.8 | 14.2, 13.4, 12.4 | |
| 128 | 8.5, 10.9, 10.9 | 10.5, 16.2, 13.1 | |

It costs about a tenth more CPU at these rates, and changes nothing below 64,000 a second. 128 is as good for one
group, but asks twice the syncs of a disk that several busy groups may share, and was not tried with those.

## What went wrong on the way

- Buffers above 1 MiB were dropped after use, to bound memory. At 200,000 a second each batch then grew a new one,
  a quarter of the leader's time went to `growslice`, and the new loop was *slower* than the goroutines (it fell
  seconds behind and failed requests). Buffers now shrink only after half a second of being mostly idle.
- A parked loop that always finds input never parks, and with the monitor asleep nothing then polls the network for
  HTTP. Such a loop now counts as busy. This was found by reading the scheduler, not by a test.

All of this leans on how the Go 1.26 scheduler behaves, for speed only. If that changes, voters get dearer and stay
correct: rerun the first table's command.
