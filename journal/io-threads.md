# A busy loop has helpers move its bytes
<!-- topic: speed -->

## The problem
With 200 clients, a read or a write on a socket carries only a command or two, and costs more than they do. One group fell behind at 120,000 commands a second.
The [loop](event-loop.md) did all the reading itself, and waited while two goroutines shared its writes.

## Options
| option | verdict |
|---|---|
| Threads that own the clients' sockets | A prototype held 160,000, with a generator that checked no values. Not built: each pause, limit on memory and change of load would have to cross threads, and a quiet voter would pay a second wake-up |
| More goroutines for the writes, which the loop waits for | It does nothing for reading, and the loop still stands still |
| **Helpers that borrow a connection for one chore** | Chosen (`loop/crew.go`). The loop keeps its epoll set and makes every decision. Handlers see no difference |

- **Sending** (`loan.go`): the loop lends a connection's output, and goes on. A helper wakes it only after a short write or an error, or if more is waiting.
- **Reading** (`prefetch.go`): helpers work through the turn's readable connections from the back, and the loop from the front. So it never waits for one to start. The longer its turns, the more they take.
- Helpers wait on a raw futex, for the reason that the loop waits in a raw `epoll_wait`. They and their threads exist only once a process has used half a core.
  Each must have a thread of its own. A test that gave them none crawled on one core, since each wait held up everything else for 9 ms.

## Each change by itself
On a quiet 32-vCPU EPYC, with TLS, real syncs and every answer checked: the rows of `tools/measure/targets.sh`, with `--duration 4s --deadline 1s`.
Each figure is **one run**, of write p50/p99 in ms. "Behind" means that calls failed. All builds had an early form of the adaptive interval between rounds.

| | `crowd`, 160,000 | the same at 120,000 | `four`, 85,000 | its µs a command | `half`, 425,000 | `peak` at 240,000: calls failed |
|---|---|---|---|--:|---|--:|
| before | behind, 31% | behind, 6% | 10.5/24.6 | 86 | behind, 1% | 50% |
| loans | behind, 22% | behind, 7% | | | | 45% |
| **loans and prefetches** | 21.5/37.9 | | 8.0/15.6 | 80 | | |
| and reading at most every 0.5 ms | 19.8/33.0; behind, 7%; under perf, 3% | behind, 0.2% | 8.1/14.0 | 80 | 13.6/25.3, 15.2/34.6 | 21% |
| or every 4 ms | | | 8.2/15.1 | 76 | | |
| 0.5 ms, and full rounds of 512 | 23.8/38.7 | | | | 13.8/23.7 | |
| 0.5 ms, and touching a read's whole record ahead | | | | | | 30% |

The row of loans alone also read every 0.5 ms. Only the row in bold was kept, since the later ones are within the noise. Every build fell far behind at 300,000.

## The final code
d92b98dd and its parent ran in turn in the same way. The host was short of CPU until the second run of the new code, and time ran out during the third.

| | before | after | µs a command: before; after |
|---|---|---|---|
| `crowd` at 100,000 | behind; behind; 26/43 | 20/33; 20/33; 15/25 | 24 when it kept up; 34 to 35 |
| `four` | 16/42; 14/33; 9.8/22 | 11/31; 9.0/14.3 | 74 to 91; 79 to 88 |
| `half` | behind; behind; 21/40 | behind; 15/55 | 20; 21 |

So no target is met, and the gain for `half` is not shown. With 200 clients the helpers cost about 40% more CPU, partly because shorter turns mean more packets.
The median at 100,000 is about that at 160,000. So something other than the loop's CPU may set it, such as the spacing of rounds. Time each stage of a round first.

## What is left
These are from perf, in µs a command.

| | the loop | of that: parsing | applying | replies | its own reads | helpers | four followers | witnesses |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `crowd` | 5.9 | 1.4 | 1.6 | 0.9 | 0.9 | 6.3 | 7.5 | 1.7 |
| `four` | 22 | 3.2 | 3.5 | 2.3 | 3.2 | 21 | about 17 | about 17 |

- **One group.** Parsing, applying and replying take about 4 µs on the loop, so it saturates near 250,000, and a turn takes milliseconds well before that. 300,000 under 15 ms needs about 2.6. The profile is flat, and copying is its largest item at a tenth.
  The next steps would be to parse on the helpers, and to encode a reply when it is applied. Today a value is copied once to wait for the receipt, and again into its reply.
- **Latency.** A round of over 64 KiB has no tail in its note, so it waits for its commit and then for a receipt. That keeps the bytes from the witnesses, and costs a further turn and sync.
- **Four groups.** Each command is 2.3 packets, and its send alone takes 12 µs, which on loopback includes waking the client. Threads cannot remove that. Fewer packets would take a longer interval, or fewer connections.
- **Past the peak, goodput collapses.** At 300,000 it was about 40,000, with the leader on 0.4 cores and the generator on five. So the limit then is in the client, or in its throttle. That was not studied.

A wrong guess: that the witnesses' copies of the entries were a large cost at the peak. They get none there.
