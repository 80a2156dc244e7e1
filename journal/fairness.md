# Fairness: weigh a command before reading it, and wait rather than refuse
<!-- topic: overload and abuse -->

The aim: beside any one hostile connection, a bystander's writes never stop for 100 ms and there is no election. One
connection's commands take effect in order, and "not applied" is true of a write's ID.

## The problem
An outside trial of 47451f2 broke all of that with valid commands. One connection that touched a session of 1 MiB caused 97
elections in 93 s, and the next restart took 37 s. Sixty `MGET`s of 250 bytes took a leader from 37 MiB to 2.7 GiB. A pipeline of
`DBSIZE` during a mass expiry deposed it. The cause was the same each time: a command counted as its own length, and not as
the work that it caused.

The other faults came from refusing. Under overload one command got `TRYAGAIN` and the next was applied. ioredis resent the
first, so the older value stayed, and four `redis-cli --pipe` stored 122,000 of 200,000 keys.

## What a command weighs
`session/weight.go` counts the records that a command names, at the size they will have when it runs. That size can be known
when the command is parsed, because the voter serves requests in that same order: it is at most the stored size plus the writes
to that key that are in flight. A store that has never held a record over 2 KiB skips the look-up.

We did not make each costly command cheap, as by changing an expiry in place. That would have mended `SESSION.TOUCH`, but not
`GET`, `GETEX` or a transaction. `DBSIZE` is the exception, since no record explains its cost: its count is now kept until log
time moves. Checkpoints count the same hidden work, so a restart after the trial's touches takes 0.5 to 0.6 s.

The constants are estimates, at about a nanosecond for a unit, and were not tuned. A touch of 1 MiB weighs a million and took
about 0.6 ms. Commands that need no voter are simply timed.

## Who goes next
None of the rejected options was built.

1. **A fair queue in the voter.** It would reorder requests after they were weighed, so a small `GET` could come to follow a large
   `SET`. And requests would have to be read, and held, before they could wait.
2. **A fixed window for each connection.** It bounds one attacker, but not the sixty `MGET`s.
3. **An equal share for each active connection.** A thousand light clients would leave almost nothing to the one connection
   that carries a process's 200,000 calls a second.
4. **A quarter of what is still free** (chosen; `frontend/share.go`). It needs two counters and no scheduler, a lone connection gets
   a large window, and room is always left for a newcomer. Commands that are heavier than any share take turns, one at a time.

## Order
A bulk loader and an overloaded open-loop client look the same from the socket, and [overload](overload.md) had told them apart
by the commands that they sent. That was wrong: two `SESSION.UPDATE`s can change places just as two `SET`s can. Now a connection is
only ever slowed down, unless it sends `CLIENT UNORDERED`. The price is that a stock client which offers more than the group can do
builds a queue in its own socket, as it would with Redis.

Refusals around an election cannot be avoided. After one, nothing more is applied from that connection. We considered lifting
that after a quiet second, but the voter cannot know when the client saw the refusal. The connection is closed as soon as the voter
leads, not at its next command, or a pool of them would use up a client's retries one by one.

`OOM` used to be decided before the ID was looked up. A write that has no room now goes to the voter as a read of the remembered
replies, so the log's format is unchanged. `MOVED`, `TRYAGAIN` and `CLUSTERDOWN` still speak of one attempt only: the voter that
sends them cannot read linearizably.

## What it cost
Before and after b974eed, alternately, on an otherwise idle virtual machine with 32 AMD EPYC cores:

    go run ./tools/measure load --rate 200000 --connections 1 --warmup 1s --duration 5s
    go run ./tools/measure overload --peak 180000 --duration 4s

| | before | after |
|---|---|---|
| 200,000 a second on one connection: write p99, ms | 54.3, 8.8, 8.3 | 10.4, 8.5, 9.3 |
| the voters' cores at that rate | 3.22, 2.21, 1.95 | 2.29, 2.02, 2.20 |
| offered 900,000: goodput, thousands a second | 289, 389, 409 | 342, 379, 339 |
| refusals took, ms: p50 | 112, 63, 60 | 29, 26, 29 |
| p99 | 561, 338, 410 | 204, 192, 228 |
| the most memory of a voter, MiB | 380, 364, 338 | 293, 294, 294 |
| the 4 s afterwards: write p99, ms | 18.3, 11.8, 13.9 | 17.4, 7.5, 16.1 |
| and operations that failed | 1,835, 259, 1,580 | 3,308, 159, 90 |

The median goodput under overload is 12% lower, which is within the old runs' range. `measure` found that the old build held again
after 1 s in all three runs. The new one did so at once in one run, and not within the 4 s in the other two. We did not repeat those
with a longer recovery.

## The fuzzer
`test/hostile` builds commands from the usage strings of the table, aims them at large, heavily tagged and expiring sessions, and
times a bystander. Within minutes of transactions being added, it found that an alias in one crashed the leader.

On the same machine, 408 attacks of 250 ms each (1767ee1; seeds 1 to 408) caused no election, and a voter held at most 287 of its
640 MiB. The median attack's longest gap was 15 ms, but five passed 100 ms: 104, 105, 119, 123 and 191. All five asked for a lot of
output. Timing the loop's turns showed up to 130 ms in one, while a buffer of tens of megabytes was grown and copied into fresh pages.
Output is now a queue of reused chunks (`loop/output.go`).

We had guessed that this was the whole cause. In 150 more attacks on that machine (c7b63ab), which included those five, 149 stayed under 40 ms,
but the worst came back with 199. It was a transaction of twenty reads of 1 MiB, which outgrew the 16 MiB reserved for it, and growing
the buffer to 39 MiB took 150 ms. A first fix let each command of a transaction start a new chunk. That attack then gave 21 to 34 ms in
five runs, and seeds 1 to 250 at most 42 ms. But a hash slot that is being moved can cancel a transaction's reply partway, so the reply must stay in
one piece. It now moves, once, to a buffer as large as its weight (`burst.makeRoom`). Twelve attacks with transactions of 20 or 23 such reads then gave 15 to 63 ms.
The runs after c7b63ab were on a shared machine with the data on tmpfs, and were repeated on a quiet disk only at 1dcbc4a. There, 201 attacks of 400 ms gave at most 36 ms, and no election.

    go test ./test/hostile -run '^$' -bench . -benchtime 1x -seed 1 -attacks 250 -each 200ms

On a disk shared with other work, gaps over 100 ms remain. In each of the three that we traced, several voters' syncs took that long at once.

## Left open
- A new leader weighs the requests that it holds before it has applied its whole log. They can be underweighed, once.
- `DBSIZE` still counts the overdue sessions once for each log entry. We measured it with 400,000 of them, not with millions.
- A voter that catches up applies the entries that it missed without regard to their weight.
- Shares were for connections, so a user with many could still harm others. [Accounts](accounts.md) have since replaced the rule under "Who goes next".
