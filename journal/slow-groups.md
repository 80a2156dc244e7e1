# Clients of a group that is short of CPU
<!-- topic: the Go client -->

**The Go client asks a slow group less often who leads, and keeps the connections on which it asks.** The change is 3c538bb.

## The problem

Ten groups with 200 clients need about 4.7 cores. On four they did not just become slow: they usually answered under half of their calls, and on three almost none.
In a profile of such a fleet, TLS handshakes were the voters' largest cost, and most came from the clients' [search for a new leader](client-failover.md).
A slow leader looks like a frozen one, and the search made it slower, in four ways.

| what the client did | what it does now |
|---|---|
| It closed the connection to a follower whose answer was 30 ms overdue, and later dialled it again | It asks another follower as well, and keeps the connection |
| Every fifth question went to a voter outside the followers, on a connection that was then closed | That waits until a follower has failed, or for 500 ms |
| It asked every 100 ms, although followers had said that nobody else leads | It then waits for a quarter of the delay so far, up to a second. A follower still answers at once if there is an election |
| It began to search after any 80 ms with no reply. A connection with ten slow calls a second has such gaps all the time | If calls were in flight behind the last one answered, it adds the time that one took, up to 400 ms |

The first alone did not end the collapse. [The budget for dials](spare-connections.md) had not prevented it: that allows each client 20 a second, and does not apply after a second of outage.
A smaller budget was not tried. It would slow a failover too, and would not limit the questions.

## The result

The voters were those of 96341ba, nearly unchanged, and the clients had six cores of their own. The three cases ran side by side on a 32-vCPU EPYC, and changed places. The host was short of CPU in the first and third run.

    taskset -c 0-9 go run ./tools/measure --cores 6 --secure --fleet 10 load --clients 200 --sessions 2000 --warmup 5s --duration 12s

| offered 21,250 a second | answered a second | calls that failed | write p99, s | thousands of dials |
|---|---|---|---|---|
| four cores, before | 4,067, 9,044, 89 | 184,438, 128,247, 235,710 | 5.6, 5.5, 5.6 | 136, 132, 122 |
| **four cores, after** | 21,251, 21,246, 21,268 | none | 3.8, 0.8, 2.9 | 23, 17, 21 |
| three cores, after | 21,205, 21,185, 17,219 | 4, 0, 40,695 | 4.0, 1.2, 5.4 | 30, 26, 29 |

Ten thousand of those dials are the clients' ordinary connections and spares. No answer was wrong. The test is `TestASlowGroupIsNotDialledAgainAndAgain`.

A failover takes about as long as before. This is `measure --secure gap stop` and `stop-two`, with [the options used for spares](spare-connections.md#then-one-to-every-follower):

| gap, ms | before | after |
|---|---|---|
| the leader freezes | 179, 171, 170 | 166, 182, 169 |
| with its preferred follower | 183, 168, 161 | 159, 186, 187 |

## What remains

- **Such a fleet is still far too slow,** and each run had 9 to 17 elections. They were not looked into.
- **If a group is already slow when its leader freezes,** clients notice up to 400 ms later than they did.
- **Clients that start together** still dial every follower while their first connections queue, and some try [a splice](unreachable-leader.md).
- It has not been tried on real machines.
