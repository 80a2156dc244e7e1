# A client whose calls stay on one thread
<!-- topic: the Go client -->

**The client and the generator take about a quarter less CPU, and the aim of half is missed:** 12 µs a command in a shortened `carrier`, for 16, where about 8 are to be had. Tails fell by much more.

## The problem

In `carrier` the Go client and the generator took 17 to 41 µs a command, and may have about 8. A profile of [the pipelines](client-pipelines.md) showed four causes.

- A look-up took two goroutines, and a create with three aliases four. Those are a quarter of the standard load's commands. Growing their stacks alone was 6% of the profile.
- Each call had a `context.AfterFunc` of its own.
- Every tick sent a packet on every connection, and every step of a look-up or create another.
- One goroutine made a call, and another read its reply, so both moved between cores.

## The design

| part | what it does | file |
|---|---|---|
| flights with sequels | Whoever reads a reply begins the call's next step. Ordinary look-ups and reservations use the same code, and wait once. Anything unusual still goes to a goroutine and the one loop that repeats calls. | `flight.go`, `lookup.go`, `reserve.go` |
| one watch for a context | Calls in a row that end together share one `AfterFunc`. | `watch.go` |
| attendants | The pipeline that makes most of a connection's calls reads its replies, into one buffer that stays in the cache. If it does not come within 2 ms, the poller does. | `coalesce/attend.go` |
| spacing | A busy connection sends once in a third of what an answer takes beyond 2 ms. | `spacing.go` |
| guesses with no pointers | The table of aliases was 200,000 objects for each client, which every collection marked. | `guess.go` |
| checking the map ahead | Once a second, creates with aliases took a third round trip. That question now goes beside the reservations. | `layout.go` |

A flight is also repeated in place after a failover or a refusal: see [the backlog](client-backlog.md). Calls are prefetched for each stage, and a pipeline keeps its own, with those of reads apart.

## What it gains

These ran in turn on idle virtual machines with 32 AMD EPYC cores, against the same voters. CPU is that of the client and the generator, in µs a command. Times are write p99 in ms. No call failed in the runs shown.

| first step (2d84abcd), 8 s, under 0.5 cores stolen | CPU before | after | p99 before | after |
|---|---|---|---|---|
| `carrier --floor --sessions 30000` | 17, 17, 17 | 13, 13, 13 | 169, 49, 55 | 12.6, 10.7, 9.0 |
| `carrier --fleet 6 --rate 330000 --sessions 20000 --pacers 6` | 24, 22, 21 | 16, 15, 15 | 49, 34, 25 | 25, 20, 18 |

The next has each change alone, on 60210c40, with `carrier --sessions 20000 --rate 700000` for 5 s. **It is weak evidence.** The first of three turns is left out: its host stole up to 14 cores, and four of its six runs did not finish.
The second turn's stolen cores are in brackets, and the third had under 0.1. The machine was near its limit, so the tails vary widely.

| | CPU | the voters' | packets a command | p99 |
|---|---|---|---|---|
| the old client and generator | 15, 16 | 20, 21 | 0.13, 0.15 | 2,081 (1.7), 481 |
| the new generator alone | 14, 15 | 20, 22 | 0.12, 0.15 | 2,294 (3.0), 391 |
| **both new** | 12, 12 | 24, 24 | 0.17, 0.24 | 471 (1.5), 59 |
| without spacing | 12, 13 | 23, 25 | 0.20, 0.38 | 791 (2.8), 76 |
| without attendants | 12, 13 | 25, 24 | 0.21, 0.23 | 144 (0.1), 65 |
| spacing of up to 6 ms, for 32 calls, with no hurry | 12, 12 | 25, 24 | 0.13, 0.17 | 1,073 (0.4), 88 |

So the generator gave about 1 µs, and the client 3, most of it by having no goroutines. Spacing saves a third of the packets, and it and attendants each gain at most 1 µs, which is within the noise.
The old client was so far behind that it sent large batches, which is why its voters were cheaper. Prefetching gave 0 to 5% on two crowded cores, and huge pages nothing.

## What separates it from 8 µs

By a profile on two cores at 10 µs, the kernel takes 2.2, since a send on loopback costs about 13 and pays for its delivery. TLS takes 0.7, and the generator 1.3.
The client's own 4.7 are spread over dozens of functions, and look like misses of the cache: a call and its task have 680 bytes, and wait for milliseconds at each of three stages.
[The next step](client-misses.md) made those misses overlap.

In `peak --rate 400000` the client takes 6 or 7 µs. The leader refused about 160,000 attempts in each of three runs, and 1 to 4% of calls failed.

## What was not chosen

- **Pacers that sleep in the kernel,** to keep their threads ([the patch](patches/pacers-that-sleep-in-the-kernel.diff)). No gain showed, and the generator's tests hung, since they have a fake clock. The second table was measured with it.
- **A package of its own for the transport.** It shares `Options`, the errors and the hook with the public API, which would become aliases with no documentation of their fields.
- **A pipeline that owns connections.** Several pipelines of one client would each need a connection to every group, which multiplies packets. And its connections would stall whenever it stopped polling.
- **Sends aligned with the leader's rounds.** That needs the leader to publish its phase, and makes all input arrive just before a round, when the leader can least parse it.
- **A ring of calls.** A call must be removable from the middle when its context ends. The lists are threaded through the calls, and allocate nothing.
- **Replies that point into the socket's buffer.** The loop over outcomes may itself make a call on that connection. A copy within the cache takes about 20 ns.

## The generator

It sends, checks and times what it did. A value that has the hash of the last one made or checked for its key is not made again to be compared, so a damaged one passes with a chance of one in 2^64.
Keys are drawn 32 at a time through a table, so that their misses of the cache overlap. In a new fleet it looks for no earlier sessions, and loading keeps to one connection for 128 creates, whose reservations then share packets.
