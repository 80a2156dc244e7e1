# The Go client has connections of its own
<!-- topic: the Go client -->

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

[How many calls may queue](client-queue.md) and [how it finds a new leader](client-failover.md) have their own entries.

## Missed, and not tried

- One group at 200,000 a second cost 8 to 12 µs, but held 15 ms in only one run of three. 400 groups carried 200,000 a second with no failure,
  but at 18 to 20 µs and p99 29 to 48 ms.
- Forty real groups held 15 ms in three runs of three at 100,000, and in one of three at 200,000 (37, 18 and 11 ms, at 12 to 15 µs).
- An asynchronous API would avoid the goroutines and approach the driver's cost. It would double the API, and the benchmark would again measure something that most programs do not use.
- All of this is on loopback, where a write also pays for its delivery. Nothing here was measured between machines.
