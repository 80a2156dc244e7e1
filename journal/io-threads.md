# A busy loop has helpers move its bytes
<!-- topic: speed -->

[Porters](porters.md) have since replaced all of this but the sending to followers.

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

The row of loans alone also read every 0.5 ms. Only the row in bold was kept, since the later ones are within the noise. Every build fell far behind at 300,000. [A patch](patches/reading-less-often.diff) to d92b98dd has the others.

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
- **Past the peak, goodput collapses.** At 300,000 it was about 40,000, with the leader on 0.4 cores and the generator on five. So the limit then is in the client, or in its throttle. [It was the throttle](bugs/overload-outlasts-its-cause.md).

A wrong guess: that the witnesses' copies of the entries were a large cost at the peak. They get none there.

## Where the time goes
A temporary build timed each stage, on the same kind of machine. These are means in ms, from single seconds of single runs, with the first form of [aligned rounds](round-interval.md).

| | a sync | from a round's start to its commit | then to its receipt | in the leader, in all | the client's median |
|---|--:|--:|--:|--:|--:|
| `four` | 1.0 | 2.5 | 0.9 | 5.4 | 8.1 |
| `peak` at 180,000, with no checkpoints | 1.2 | 3.8 | 2.8 | 7.8 | 10.5 |
| `crowd` at 120,000 | 1.2 | 6.4 | 4.2 | 12.9 | 21.4 |
| `half` | 3.7 | 9.0 | 8.2 | 22.4 | behind |

- In `crowd` the loop is over 90% busy, so a turn takes 1.2 to 2 ms. A write needs three of them, and first waits for the one under way each time. That sets the median, and the spacing of rounds does not.
- In `half` the one disk takes over 600 MB a second, so its syncs are slow, and a large round waits for two in turn.
- In `peak` the loop's profile is still flat. Copying entries to the four links is 4% of it, and each of a value's two copies 2 to 3%. So neither was changed.

**More helpers, and waking them sooner, were not kept.** Each figure is a run of 4 s, and the variants ran in turn. They differ only in `helperLoad` and `maxHelpers`.

| write p99, ms (µs a command) | 128 KiB and 3, as kept | 32 KiB and 3 | 32 KiB and 6 |
|---|---|---|---|
| `crowd` at 120,000 | 43.5, 24.6, 25.0 (28 to 34) | 26.4, 24.8, 23.4 (28 to 29) | 24.6, 22.1, 22.3 (30 to 31) |
| `peak` at 180,000 | 12.2, 11.6, 12.0 (17) | | 15.6, 13.2, 13.1 (18) |
| `four`, with 8,000 sessions | 18.7, 12.0, 11.8 (70 to 88) | | 12.1, 12.9, 12.1 (83 to 85) |

Single runs of `peak` at 180,000 had a p99 of 18.4 with no checkpoints and 16.2 with `GOGC=800`, in a sitting whose others had 17 to 23. That is within the noise.

Leads:
- Have helpers read the next turn's input while the loop applies this one's. Today they read only while it does, and reading is still nearly half of its time in `crowd`.
- Send a large round's note as soon as its commit is known, before it is applied.
- Each Go client has 768 KiB of pointers, in `guesses`, `writes` and `owners`. That is nothing to one program, but a generator with 200 scans 160 MB in each collection, which took a quarter of a second of CPU or more.
