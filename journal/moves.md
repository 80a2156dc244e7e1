# Moving hash slots
<!-- topic: moves and backups -->

The number of groups could never change. Redis Cluster and Valkey can move hash slots, but they end their pause on a timer, and neither
remembers replies. We wanted a move that keeps all five promises, with no call waiting over 100 ms. [design.md](../docs/internals/moves.md)
has the rules. This page is about what happens inside the two groups.

## The model came first
spec/move.pml has one hash slot, a network that keeps every message for ever, and a `recover` that may take either group back
to any earlier state. It found no fault in the rules, in up to 6.7 million states, and it catches each of eight broken ones. One of those is easy to
overlook. If `recover` does not lock the folder, the operator's command can see the install, the target can lose it, and the command can then record a
move as finished that nobody serves.

## Who carries the parcel
| carrier | for | against |
|---|---|---|
| the operator's command | no traffic between groups | killed after the freeze, it leaves hash slots that nobody serves; all data passes through one machine |
| the target's leader, by asking | | it must be told of the order too, and the source must still hear of the install |
| **the source's leader** | the frozen parcel is the whole of its instructions, so any leader resumes | groups must authenticate each other |

We built only the last. It posts to the HTTP port, since peer links belong to one group and its gate. The groups already had keys, for signing routes. A
batch is signed by the source and carries the operator's signed order. The receipt is signed by the target, because the target's address is only a
hint, and a false receipt would lose the data.

## No entry may be slow
The first sketch had one entry move all the records into the parcel. That is work in proportion to the whole store, and it stalls all five voters at once.

- **Leaving frozen sessions in the table** would have made the freeze free. But they would come due there, so expiry, listings and snapshots would all have
  needed to know of them, and the drop would have been the slow entry instead. We did not build this.
- **Packing in steps** is what we did. Each entry does about 2 MiB of [weight](fairness.md), and the place that it has reached is in snapshots. Expiry
  stops at a frozen session until it has been packed. The target unpacks in the same way, and serves only at the end.
- Each row has its hash slot in an array, at two bytes a session, so finding the records does not read them.

`go test ./internal/store/session -run NONE -bench Move$` moves 900 sessions of 1 KB. Packing took one entry in a group of 22,500 sessions, and two in a group of
a million. On a busy 32-vCPU Xeon all the stores' work for such a move took 8 and 14 ms, which includes putting the shipment together. A voter does that on another thread.

## Replies are not in the replicated parcel
A group has far more remembered replies than sessions, in a queue that snapshots share and that nothing may be removed from. So the sender picks them out of a
copy of the queue, off the voter's thread, and adds the counter, the floors and the consumers from its own applied state. Two leaders may therefore send
different bytes, and the target keeps pieces under the hash of one sender's shipment.

A reply's hash slot fits in four bytes that were padding in memory and zero on disk, and that the first release ignores. So no format changed. A reply that an
older build wrote has none. It goes in every parcel, which is correct but large, so a leader does not freeze while it still remembers one.

**We got this wrong at first.** Replies stay in the source until their time is over, and we added each one again when its hash slot came back. Every move back
doubled them. The simulator's runs were too short to notice, but the benchmark above took 9 s a move instead of 8 ms. Now a reply that is there already is skipped.

## What waits
The plan was that the reply to any frozen command waits for `MOVED`, since go-redis gives up after 300 ms of `TRYAGAIN`. But replies keep their order,
and the Go client sends all of a group's calls on one connection. One stuck hash slot would have held up every call to that group for a second at a time. So a
connection that has said `CLIENT UNORDERED` is refused at once.

The first release took keys of several hash slots in one command, if one group had them all. After a move that command would have begun to fail, at a
time that the application did not choose. It now always fails, as in Redis Cluster.

An anchor needs no flag for "this group has never been touched". The digest of exactly the hash slots that a group was first given is defined as zero, which
is also what a bare key carries. So old logs replay unchanged, and a `recover` can hand any group the whole record of moves.

## What it costs the main job
Each write with an `ID`, and each new record, now has its key's CRC computed in the store. In a group that a move has touched, so does every op.
`BenchmarkSteadyLoad` in `internal/serve/frontend` runs commands from bytes to bytes through the front end and the store of an untouched group. Under
`valgrind --tool=cachegrind` a command took 7,387 instructions at 86798e2 and 7,544 at fdd5086, which is 2.1% more. That path takes under 1 µs of
the 12 µs that an operation costs a group. We counted instructions because the machine was too busy to time so small a difference.

## The simulator
`sim.TestRandomMoves` makes each group a whole simulated world, with its own referee and adversary, and reuses the single group's clients and their checks.
At 18d4779, seeds 1 to 2,000 finished 18,892 moves, aimed 5,117 faults at their steps, and destroyed and recovered a group 503 times. No check of a move or of
an answer failed. Three seeds (260, 289 and 1021) failed the demand that a group come to rest beside its duplicates, which single groups fail now and then too.

Each of 27 mutants is caught by a named test. Of the 25 that the simulator runs, the first 60 random seeds caught only 14. The rest need a message to be
late by a whole move there and back, or a session with under a millisecond left, or the like. That is why the traps are written out as scenarios.
