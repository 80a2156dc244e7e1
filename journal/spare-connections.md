# Spare connections
<!-- topic: the Go client -->

**The Go client keeps an idle connection to every follower of up to 64 groups that it uses steadily.** Whichever voter wins an election, its clients are then already connected.

## The problem

After a failover every client needs a connection to the new leader, and a voter does its TLS handshakes one at a time. With hundreds of clients that queue outlasts the election.
Clients also dialled a follower whenever a group was 30 ms late, to ask who leads, so an overload caused thousands of handshakes a second, and stayed.

## Cheaper handshakes do not help

`go test ./internal/config/fleet -run none -bench Handshake -cpu 1` times both ends together. These are three runs in microseconds, and the host was busy in the first.
Figures on this page are from an otherwise idle 32-vCPU AMD EPYC virtual machine, unless they say otherwise.

| | full | resumed |
|---|---|---|
| X25519 with ML-KEM, the default | 1,299, 867, 852 | 1,161, 967, 750 |
| X25519 alone | 916, 658, 582 | 763, 666, 471 |

Resumption saves little, because TLS 1.3 still does the key exchange, and it would need a ticket key that a revoked host also knows. Plain X25519 saves a quarter to a third, and gives up the protection of
recorded sessions against a quantum computer. Neither removes the queue.

## First, one spare

Up to 8b97efd a client had one spare connection, to the follower that the group prefers, and the leader let that follower campaign first unless it was clearly slower. The spare carried the question who leads, and then the calls.

We judged it by the time with no write answered to any client. This is `measure --secure gap stop term --clients 200 --rate 4000 --trials 2 --duration 28s --sessions 4000`, three times in turn, in milliseconds:

| | no spare (4a2daf1) | one spare |
|---|---|---|
| a frozen leader | 186, 163, 165, 165, 163, 167 | 165, 176, 158, 159, 165, 172 |
| a leader that resigns | 36, 59, 34, 60, 45, 84 | 39, 32, 28, 21, 33, 20 |

**That was the wrong measure.** A gap ends with the first client that is served, and so hides the queue behind that one. It was also too easy a fault, since the preferred follower was always there to win.

Real machines showed both. Of 15 five-core virtual servers with 40 groups and 200 clients, two were cut off, and six groups elected new leaders in 149 to 170 ms. In the three that the preferred follower won, no client machine
had a gap of over 268 ms. In the other three the gaps were 406, 491 and 584 ms.

We had also blamed the clients for bursts of 25,000 to 40,000 dials in the whole fleet. That was a wrong reading: it was the kernel's count, on machines that also ran voters and a tunnel. `muster bench` now prints the clients' own count.

## Then, one to every follower

That took from ac05237 to 46ac85e. The leader's rule that favoured one follower is deleted, so the quickest campaigns first. A follower holds the question for 100 ms, and no longer 200, since asking the next now costs no dial.

    go run ./tools/measure --secure gap stop-two --clients 200 --rate 4000 --trials 1 --age 6s --duration 4s --sessions 4000 --ballast 0

`stop` freezes the leader, and `stop-two` its preferred follower as well. Each commit ran with its own client, and with `stop-two` added to its tool. They took turns four times, with the four cases side by side on eight cores each.
No call failed, and no answer was wrong. Times are in milliseconds.

| frozen | clients | spares | the longest call | write p99.9 | the gap |
|---|--:|---|---|---|---|
| both | 200 | one (8b97efd) | 336, 257, 287, 266 | 315, 234, 266, 249 | 182, 181, 176, 190 |
| | | **four (46ac85e)** | **172, 180, 163, 170** | 168, 175, 158, 161 | 157, 177, 159, 161 |
| both | 500 | one | 913, 684, 586, 561 | 881, 660, 545, 545 | 180, 209, 184, 178 |
| | | **four** | **164, 194, 194, 189** | 160, 188, 191, 187 | 162, 184, 187, 185 |
| the leader | 200 | one | 176, 178, 164, 170 | 159, 163, 160, 167 | 165, 168, 154, 167 |
| | | four | 174, 175, 170, 174 | 170, 160, 165, 167 | 166, 152, 166, 166 |
| the leader | 500 | one | 181, 191, 175, 178 | 174, 179, 163, 165 | 168, 167, 166, 167 |
| | | four | 176, 175, 178, 174 | 172, 170, 176, 170 | 167, 171, 172, 165 |

With one spare and the wrong winner, each client adds about a millisecond to the longest call. With four, it hardly depends on the number of clients, or on who wins. When the leader freezes alone, nothing has changed.

## What it costs

Ten groups and 200 clients have 6,000 more connections. This is `GODEBUG=gctrace=1 measure --secure --fleet 10 load --clients 200 --warmup 10s --duration 10s --reserve-ahead 50ms`, in the same turns:

| | one spare | four |
|---|---|---|
| the 50 voters' memory, MiB | 2,802, 2,799, 2,791, 2,808 | 2,877, 2,870, 2,871, 2,873 |
| the live heap of all clients and the generator, MiB | 704, 701, 712, 708 | 762, 770, 777, 778 |
| voters' cores | 5.23, 4.82, 4.37, 4.86 | 5.00, 4.50, 4.89, 4.62 |
| the clients' and the generator's cores | 2.49, 2.39, 2.29, 2.48 | 2.51, 2.37, 2.48, 2.40 |
| packets a command | 3.55, 3.54, 3.54, 3.54 | 3.54 each time |
| write p99, ms | 9.0, 7.6, 7.6, 8.6 | 8.9, 10.3, 8.8, 8.0 |
| write p99.9, ms | 11, 9, 28, 32 | 32, 54, 35, 40 |

So a spare takes about 12 KiB in its voter and 11 in its client, and no CPU that these runs can show. The p99.9 was worse in all four pairs. We suspect the collector of the one process that holds all 200 clients,
which runs about once in such a window and now has more to mark, but did not show that.

By those figures a client of 400 groups holds 18 MiB in spares, where it held 4. That is calculated, and not measured, because the servers that only answer have no followers. It also holds 2,000 files, where it held 800.

Spares are opened at 20 a second at most, from a budget that the search for a leader shares while that leader is only late. **So a client of 400 groups needs 80 s to open them all,** and a failover before then still takes handshakes.

## A bound on their number

Two hundred clients in one process made 8,000 spares for ten groups in their first five seconds, and at twenty groups ran out of 20,000 files. In the carrier's fleet there would be 320,000, beside 80,000 connections in use.

| option | why, or why not |
|---|---|
| TLS resumption in their place | It saves a tenth of a handshake, as the first table shows. Go has no resumption without a key exchange. |
| dial all the followers once a group is late | A stall of 80 ms on a crowded machine would start the same 8,000 handshakes, when they hurt most. Not built. |
| spares only above some rate of calls | It bounds nothing, and a slow machine would take them away. Not built. |
| **so many places** | 64 groups of a client have spares, and 256 of a process. That is all groups in a fleet of large ones, and 51,200 spares in a fleet of 400. |

A group that is neither late nor in steady use for a minute gives up its place, and closes whatever a search left open. The budgets for dials now belong to the process too.
The first try, 68a6cda8, shared only that for spares, and ten groups still took 6,900 to 8,400 dials, against 10,200. Loading the sessions made every group late, and each client then spent its own hundred dials on followers.

What a failover costs a group with no place was measured with `measure --secure gap FAULT --clients 200 --rate 2125 --trials 1 --age 3s --duration 3s --sessions 4000 --ballast 0`, on eight cores each.
In so short a run 68a6cda8 opens about a fifth of the spares, and 241a62c3 all. These are the longest calls in three turns, in milliseconds. The host was busy in the first on the left.

| the leader is | all spares | few |
|---|---|---|
| frozen | 191, 172, 178 | 260, 247, 196 |
| frozen, with a follower | 177, 162, 162 | 198, 175, 167 |
| killed | 128, 48, 49 | 48, 58, 37 |
| stopped | 52, 34, 32 | 36, 53, 28 |

So **beyond 64 groups a frozen leader costs up to 80 ms more.** The other faults cost little, because at this rate a client calls a group every 94 ms, and so the handshakes come one by one.
To time a failover with all spares, 200 clients in one process now need `--age 45s`.
