# The Go client

## The problem

Our published figures came from a private driver inside `muster bench`. The client that we shipped was go-redis with a retry
loop, and it took a connection for each call in flight. An outside trial of 47451f2 found that on four cores it held 50,000 calls
a second at 33 to 46 µs each, failed 44% at 100,000, and waited 3 s for a frozen leader. The goal was 200,000 a second at 15 µs,
with TLS, also over 40 or 400 groups. [docs/reference/go-client.md](../docs/reference/go-client.md) describes the result.

Figures are from 32-vCPU AMD EPYC virtual machines that ran nothing else, with data in memory and the client's process kept to
four cores. **CPU is that of the whole process**, with the generator and its checks. Those marked *busy* are from a crowded Xeon.
One machine cannot run 400 groups under load, so `measure --stub` puts one process in their place, which keeps real sessions and
answers in rounds of 3 ms. The 40-group rows use it too, unless they say "real".

## Which base

All ran at 7e1e60d, under the same generator and checker, with `go run ./tools/measure --secure --cores 4 --client NAME ladder RATE`.
The stock libraries had no retry logic on top, so their rows flatter them. Each cell is three runs: µs a call, then write p99 in ms.
The shipped client's runs lasted 8 s and the others' 3 s, in turn with them. No answer was wrong.

| `--client` | 1 group, 200,000/s | 40 groups, 200,000/s | 400 groups, 100,000/s |
|---|---|---|---|
| `go-redis`, a pool of 64, as before | at only 50,000/s, most calls missed a 1 s deadline | | |
| `go-redis-auto`, its automatic pipelining | at only 100,000/s, 11 to 63% missed it | fell behind: p99 553, 856, 807 | 30, 34, 33 µs; 37, 72, 70 |
| `rueidis` | 15, 15, 12 µs; 71, 56, 19 | 20, 20, 20 µs; 53, 322, 68 | 34, 39, 35 µs; 116, 192, 97 |
| `rueidis-delay`, flushing after 0.5 ms | | 17, 18, 14 µs; 29, 32, 16 | 36, 39, 35 µs; 153, 99, 82 |
| `netpoll`: ours, reading through Go's poller | | 18, 20, 18 µs; 45, 80, 23 | 32, 39, 32 µs; 19, 582, 30 |
| **`shipped`: ours, reading and writing in turns** | **10, 12, 8 µs; 18, 23, 11** | **13, 11, 10 µs; 15, 11, 10** | **31, 27, 23 µs; 18, 13, 10** |
| `driver`, the old private one | 3.5, 3.5, 3.4 µs; 8, 13, 8 | 6.0, 6.2, 5.6 µs; 7, 7, 6 | 21, 23, 22 µs; 7, 8, 8 |

The driver is cheapest because nobody waits in it: one goroutine sends a whole tick's requests, and another checks the replies in
the read buffer. A `Store` method blocks its caller and returns a value that the caller owns, which costs two goroutine switches and a
kilobyte of garbage. So the driver itself could not be the client. Its ideas are: one pipelined connection, batches, and a search for the leader.

rueidis is close for one group, and falls behind when calls are spread. We would also have had to replace its routing, which
[rereads a large map slowly](client-protocol.md), and we need to know of every failed attempt whether it was sent. That is why the
connection and the reply parser are written by hand.

## Turns

With 400 groups nearly every command and reply travels alone, and Go's poller wakes a thread for each. `client/internal/coalesce`
takes the sockets away from it and visits them all once in a turn, so that a packet wakes nobody. The `netpoll` row is the same client with only
its writes in turns; at 40 groups reading in turns saves 40% of the CPU. The price is up to a turn of delay each way, so the pause
grows with the calls in progress and with the connections, and a lightly loaded client has none. At first one group also got a whole millisecond.
That rule has since been [replaced](client-delay.md).

At 400 groups what remains is largely a system call and a TLS record for each command and reply: system calls alone were 23% of a profile (*busy*),
and even the driver takes 22 µs there. Only a longer pause would share them out, and the 15 ms cannot spare it.

## What went wrong: the collector

The first version collapsed at 200,000 a second, with 45% of the calls failing, although it cost 14 µs at 100,000. I blamed
lock contention and a shared context, and removing those gained little. `GODEBUG=gctrace=1` showed the cause:

- In a collection every goroutine that allocates is made to help with it. With a thousand callers that is all of them, so the process
  in effect stops until the marking is done, and marking includes every goroutine's stack.
- An open loop starts a goroutine for each call that falls due meanwhile. Successive collections took 7, 29, 74 and 192 ms, as the stacks grew from 2 to 195 MB.

So `muster bench` uses a bounded pool of callers, as an application should (cfb51f5; before it, da19f59 and 81c2336 had a pool that grew).
It is still an open loop: a call that finds no caller waits, and is timed from when it was due. It also holds 256 MiB of untouched heap, since
with a 10 MB heap it collected eight times a second. Both are flags. **A program that starts a goroutine for every request, without bound,
will not reach these figures**: with the growing pool and no ballast, the runs at 200,000 on one group all failed calls.

The same overload exposed a second loop. Replies lay unread, so every group looked late, and TLS handshakes with followers took 25% of the CPU.
The watchdog now counts its own rounds instead of time, and each round queues behind the readers (da19f59).

## How much to queue

| one group, offered 400,000/s (*busy*, one run of 3 s) | answered in each second |
|---|---|
| at most 32,768 calls in progress | 150,000 to 168,000 |
| at most 4,096 | 253,000 to 281,000; but at 200,000/s every short stall failed some calls |

A failover needs a deep queue, and an overload a short one. So the bound drops to an eighth once a queue has stood for half a second
while being served (0c7e3f9). Offered 400,000 a second by 16,384 callers, it answered 219,000, 234,000 and 231,000. Back at 200,000 it failed
866, 2,387 and 298 more calls in the next 4 s, and did not hold 15 ms within them. With 131,072 callers the generator itself used up
the four cores, and only 83,000 were answered (*busy*).

Calls were first weighed by their bytes too. Sixteen writers of 1 MiB would then have counted as an overload, so that went: the client's copy
of a command is about the size of what its caller already holds.

## Finding a new leader

A late call makes the client ask one follower `SESSION.LEADER … UNLESS … WAIT`, which the follower answers when it learns of another leader.
The driver polled all five voters every 10 ms. In six failovers (*busy*) the client turned to the new leader 1 to 3 ms after its election, and
had a TLS connection to it 2 to 7 ms later. In the 18 on the quiet machine, the first write was answered 6 to 20 ms after the election, which
includes the new leader's first commits. The rest of a gap is the election.

What had to be avoided:

- **Relaying writes through the follower.** It could freeze, and deliver one after its ID had been forgotten. For the same reason a connection is reset
  and not just closed, so that the kernel drops what it has not sent, and no attempt stays in flight beyond the window for IDs.
- **Two copies of a call in flight.** "Not applied" from one would say nothing of the other. The old connection is reset first, and its calls count as unknown.
  After `MOVED` it is drained instead, which keeps their outcomes certain.
- **A follower that failed with its leader**, as in a zone's outage. It must answer a plain question within 30 ms, or a second one is tried.
- **A follower that is behind.** A working connection is given up only for a later term.
- **Parking the question at another group's voter**, which hears only by gossip. Those are asked only where the followers are.

`group.connect` is the one place where the client begins to use a connection for a group.
`target.TestErrorsStayTrueWhileLeadersAreCutOff` runs the oracle against the client's errors, with deadlines shorter than a failover.

## Missed, and not tried

- One group at 200,000 a second cost 8 to 12 µs, but held 15 ms in only one run of three. 400 groups carried 200,000 a second with no failure,
  but at 18 to 20 µs and p99 29 to 48 ms.
- Forty real groups held 15 ms in three runs of three at 100,000, and in one of three at 200,000 (37, 18 and 11 ms, at 12 to 15 µs).
- An asynchronous API would avoid the goroutines and approach the driver's cost. It would double the API, and the benchmark would again measure something that most programs do not use.
- All of this is on loopback, where a write also pays for its delivery. Nothing here was measured between machines.
