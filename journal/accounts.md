# Accounts: charge a user, and not only a connection
<!-- topic: overload and abuse -->

The aim: whatever one user sends, on however many connections, another user's write never waits 100 ms and no leader is deposed.

## The problem
[Shares](fairness.md) were for connections, and a user may open 10,000. An outside trial of 2d2e0b2 used that in three ways.

- A `monitor` user parked 33 KB of an unfinished command on each of 8,000 connections. "The connection that holds the most" was then always an honest one, and another user's reads fell to none.
- The same user took every connection, so nobody else could connect.
- A connection's first command in a turn never waited. So 1,000 connections that sent `COMMAND` deposed the leader. So did 200 of a `read` user, each of whose commands hashed 1 MiB of watched keys again.

## Options
Only the last was built.

1. **A quota for each user in `users.json`.** An operator would have to guess it, and the usual fleet has one large user that should have everything.
2. **Equal parts for the active users.** That divides by a count which an attacker changes, and does nothing for a light connection beside its own user's heavy ones.
3. **A limit for each attack.** That is how the special cases had grown.
4. **One account for each user, with the rules that connections already had.** Chosen.

## The design
Whatever a connection uses is charged to it, to its user and to the voter (`frontend/account.go`). Connections that have not logged in are one more user.

- **Time and work in flight come back by themselves, so they are waited for** (`share.go`). A connection may go on while twice its own use, its user's, and twice everybody's fit in the budget.
  A lone connection gets a fifth, as before. A user gets a third, and all users together less than half, which is about 40 ms of work.
- **Memory and connections can be held for ever, so they are taken back** from the user who holds the most (`reclaim.go`). A full voter lets 256 more connections in for a second, to hear whose they are.

Time is charged from before the `read` call, since 1,024 reads of 256 KiB would hold the loop up before one command was parsed. So the loop now only says that input has
arrived, and the front end decides when to read it (`queue.go`). New input is read first, and then the waiting connections, one of each user in turn. A turn costs what it reads, and not a system call for each connection that waits.

This replaced the turn's own budget and its free first command, the one queue of all paused connections, the list of unauthenticated ones, and the server's check of the number of clients. The code grew all the same, by about 250 lines.

## What the fuzzer and the benchmarks then found
`test/hostile` now also attacks with crowds of up to 4,000 connections of up to four users.

| what we saw | cause | change |
|---|---|---|
| gaps of up to 359 ms, with no long turn in the leader | a wrong measurement: the bystander waited for a thread behind the crowd's goroutines | the bystander has a process of its own |
| a gap of 137 ms beside 2,000 connections that sent `QUIT` and came back | taking on a connection is no user's time, and a turn took on up to 1,024 | at most 32 in a turn |
| turns of 30 ms at about 250, 500 and 1,000 connections | we infer that the kernel was doubling its table of descriptors | the table is grown at the start. We did not time that separately |
| 200 honest clients had a median of 8.3, 7.4 and 9.7 ms, against 7.0, 6.4 and 7.9 | probably, some missed their round for want of time in the turn | four times the budget, if the last turn left nobody waiting |
| five of 16 attacks of 4 s made the leader hand over | its pings took about 10 ms, so another voter seemed much faster. The load then followed | a leader that is using half a core stays, unless its disk is the cause. None of the same 16 did so afterwards |

The price of the last change: a leader that is both that busy and behind a slow network no longer hands over.

## Numbers
2d2e0b2 and cc8cb37 alternately, on an otherwise idle virtual machine with 32 AMD EPYC cores. They differ in other changes too. One group, with TLS and 200 clients of one user:

    go run ./tools/measure load --muster PROGRAM --secure --plain --clients 200 --rate RATE --warmup 1s --duration 4s

| | before | after |
|---|---|---|
| 2,125 a second: write p99, ms | 6.7, 6.4, 6.6 | 6.3, 6.4, 6.4 |
| the voters' cores | 0.37, 0.34, 0.39 | 0.33, 0.32, 0.37 |
| 50,000 a second: write p50, ms | 7.3, 7.8, 7.8 | 7.6, 6.9, 7.9 |
| write p99, ms | 26.2, 14.3, 14.1 | 12.7, 12.9, 15.7 |
| the voters' cores | 1.66, 1.61, 1.66 | 1.62, 1.54, 1.60 |

At 09c9316, one client that offered 900,000 a second got 218, 194 and 234 thousand, against 218, 253 and 187.

    go test ./test/hostile -run '^$' -bench Crowds -benchtime 1x -seed SEED -crowds 16 -each 1500ms

| on the same kind of machine | attacks | the longest gap | elections |
|---|--:|--:|--:|
| 2d2e0b2 (seeds 1 to 5, 17 to 21, 33 to 37, less a few that need hashes or lists) | up to 15 | 1,431 ms | 2 |
| 09c9316, the first version (seeds 1 to 48) | 48 | 137 ms | 1, of unknown cause |
| cc8cb37 (seeds 17 to 32 and 49 to 80) | 48 | 95 ms | 0 |

In the last row the three runs' median attacks had gaps of 33 to 40 ms, and a voter held at most 446 MiB. So the aim was met, with little to spare.
Attacks of 1.5 s are too short for a handover. Those of 4 s ran only on a busy Xeon with the data in memory, where the longest gap was 62 ms after the last change.

## Left open
- The store, the disks and the kernel's socket buffers are not divided among users.
- TLS handshakes come before a user is known, so they are shared [by address](floods.md).
- One command cannot be interrupted, and each user's first read in a turn needs no room. Dozens of hostile users would add up.
- Where no password is needed, a connection belongs to the default user until it logs in, so that user pays for others' `AUTH`s.
