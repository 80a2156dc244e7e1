# A client that waits less for memory
<!-- topic: the Go client -->

[The client on one thread](client-on-one-thread.md) and the generator took 10 to 13 µs a command in `carrier`, and may have about 7.

## The problem

The profile was flat, so its samples were counted by source line. Nearly every line at the top was the first use of some object. A chain of pointers on the same virtual machine took:

| memory | small pages | huge pages |
|---|--:|--:|
| 8 MiB | 182 ns | 172 |
| 32 MiB | 307 | 175 |
| 512 MiB | 546 | 296 |

So a command's 10 µs are some thirty misses, one after the other. With 200 clients each command has a packet of its own, and took 32 to 39 µs: a connection is about fifteen objects, from the group to the key of TLS, and each leads to the next.
Both loads fit one model, of about 5.5 µs a command and 30 for each packet with its reply.

## What was done

| change | where |
|---|---|
| The calls in flight are a ring, so all that one read answers are fetched together. In a list each led to the next. | `inflight.go` |
| A connection's objects are listed once, those inside `crypto/tls` too, and fetched together before a packet. | `cacheline/footprint.go` |
| Idle calls belong to a processor and not to a pipeline, so blocking calls have them too. Connections share their room for input. | `stock.go`, `socket.go` |
| The generator checks sixteen answers at a time, and a lane that has fallen behind flushes after every 256 calls. | `target/async.go`, `lane.go` |
| Calls that are held are sent by their pipeline. The watchdog had woken every such group each 10 ms, and a pipeline had only 1 ms to come back. | `spacing.go` |
| The generator's heap is touched and merged into huge pages before it measures. The peers' generator is the same. | `bench/heap.go` |
| A lone blocking call is sent by its own goroutine, once four in a row have been alone. | `spacing.go` |
| The carrier has a pacer for each of its 16 lanes. Four of its twelve had two, and began 1% of their calls over 12 ms late. | `targets.sh` |

## What it gains

**The aim is missed: the carrier's client and generator take about 11.3 µs, for 13.0.** These ran in turn on an idle machine with 32 virtual cores, against the same voters.
CPU is in µs a command, and times are write p50/p99 in ms. No call failed.

| | CPU before | after | times before | after | stolen |
|---|---|---|---|---|---|
| `carrier --sessions 20000 --rate 620000`, 4 s, twelve pacers | 12.9, 13.2, 13.0 | 11.5, 11.4, 11.2 | 22/67, 15/33, 13/27 | 18/48, 14/35, 13/26 | 1.5 in the first, then 0.5 at most |
| the same with sixteen pacers | | 11.7 | | 14/28 | 0.4 |
| `crowd`, 3 s | 18.4 | 16.8 | 11.8/18.6 | 11.8/18.2 | 0 |

Each step alone was timed only on two crowded cores, with three groups at 60,000 a second. The figure is the generator's CPU as a share of the voters', which takes out most of the noise.

| | share |
|---|---|
| before | 0.365, 0.364, 0.383, 0.368 |
| the ring, the footprints and the stock | 0.333, 0.335 |
| and the generator's batches | 0.333, 0.315, 0.344, 0.357 |
| and held calls left to their pipeline | 0.330, 0.335, 0.300, 0.276 |
| and huge pages | 0.274, 0.251 |

With 200 clients on those cores it fell from 0.75 to 0.63. Those cores gained twice what the whole machine did, and we do not know why. A guess is that its 32 are threads of 16, so that one's wait for memory was already its sibling's time.

At 700,000 a second on twelve groups, with 2 to 5 cores stolen, every run collapsed, and the first two steps gained nothing (12.0 to 12.4, for 9.8 to 11.6). Pacers were over 100 ms late, and page faults took 8%. That led to the flush after 256 calls, and to touching the heap.

## What separates it from 7 µs

| part of 11.3 µs | µs |
|---|--:|
| packets: the kernel, and TLS | 3.0 |
| the client: beginning a call 1.8, sending it 0.5, matching its reply 1.4, decoding that 0.65 | 4.3 |
| the generator: choosing, making values and checking | 2.3 |
| the poller, the scheduler and the collector | 1.7 |

Prefetches are now the largest line, at 9%. They stall when too many lines are on their way, at about 20 ns each. A call has twelve lines, and a value sixteen in each of its copies.
On average a call also waits 1.2 ms for its pacer, 1.15 for [spacing](client-on-one-thread.md) and 1.0 with its reply unread, of a median of 14.

## What was not done

- **A record of one line for each call.** It would save about ten lines at each of three stages, or 0.6 µs. It needs a second form of admission, throttles, deadlines and positions.
- **Fewer packets in `four` and `crowd`.** `four` has one call in flight on a connection, on average, so nothing can share a packet unless a lone call waits. `crowd` has one for each call or two, and a longer gap is paid in latency. Only about a tenth of the segments were bare acknowledgements.
- **TLS records of our own,** which would save two copies. That is not ours to write.
- **Pacers that keep their threads, and a poller that turns less often while pipelines look for input** ([the patch](patches/pacers-that-keep-their-threads.diff)). On two cores the first cost a quarter more, though the runtime then had no processor to spare, and the second showed nothing. Neither was timed on a whole machine.

Blocking calls share the ring, the footprints and the stock, but their CPU was not timed by itself.
