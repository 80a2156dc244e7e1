# Witnesses: the record, and how they run
<!-- topic: the protocol -->

## The problem
Marks double the voters' CPU, and tie each group to its neighbours. Yet they only remember, and cannot fence. So copies of three disks could still lose a saved write, and a group that had lost its majority needed all five slots.

A *witness* is a five-voter group with no hash slots, which keeps a linearizable *record* of each of its data groups. A group answers on a receipt from either of its two records, and founds an era only by taking both.
[The models](../spec/README.md#witnesses) check those rules. This entry is about the record and the witness. [Another](witness-founding.md) is about founding an era.

## The record
The model merges a Read with its Take, and never deletes a record. Code can do neither, so it needed these additions.

| question | choice | why not otherwise |
|---|---|---|
| What stops a late copy of a Create from bringing back a deleted record? | A Read returns a *ticket*, which a Create must quote. It changes whenever one of the group's records is made or deleted, and starts afresh from a random number when a witness loses its records | The first design had nothing here. The record would come back with its first owner, and a fenced era would get receipts again: the model shows that with `CREATED_AGAIN`. A list of deleted IDs has no bound, and is lost with the witness. IDs chosen by the witness would keep a founder from making two records that name each other |
| What does a Read name? | The group, and it returns all its records | By ID, `form` could not ask whether there is any, and old disks would name only records that are gone |
| How do holdings stay "as of the base" without being in every note? | A note has their digest, and is refused if it would move the base past holdings that the record lacks | If a note without them meant "unchanged", a follower's note could move the base past a change that only the leader sends |
| What is "as it was read"? | A version that only a change raises | If every receipt raised it, an old era that merely serves reads could hold a founder off |
| Who may delete a record? | A sender whose committed entry is at or after the record's base | A deposed leader would take its successor's new record for an unused one |

The table lives inside `session.Store`, as two kinds of op and one kind of snapshot item. A second kind of state machine behind an interface would have been tidier, but the voter uses its store
directly throughout. This way a witness has the same log, snapshots, quorum reads, rounds, handoffs and roll calls as any group, and its own part of the voter is one file, `keeper.go`.
A note that changes nothing is submitted as a read. If it would change something by the time that it runs, it gets no receipt.

Witness W runs as group 16384 + W, which no data group can be. So certificates, storage, orders and the commands' searches needed no second kind of name. That number shows in JSON, beside a field `witness`, and in the file `formed`.

## The links
Every data voter keeps a mutual TLS connection to **every** process of its witnesses, on the event loop and the peer port. A witness's process says on each link when it begins to lead, and the voter then
sends it all that is unanswered. The alternative was one link to the leader, with redirects. That finds a paused leader only by a timeout, and then needs a handshake. The price is 200 idle connections at each voter of a full pair.

This is the longest call of one client that wrote every 2 ms, when the witness's leader got a signal, in ms. It ran on three cores of a crowded machine, and no call failed.

| | SIGTERM | SIGKILL | SIGSTOP |
|---|---|---|---|
| a pair, a fault every 3 s | 7, 11, 35, 12, 20 | 9, 11, 8, 11, 9 | 7, 8, 91, 7, 24 |
| one witness, a fault every 14 s | not run | 36, 15, 22, 11 | 161, 45, 149, 70 |
| one witness, a fault every 3 s | 21, 16, 8, 7, 11 | 47, 156, 278, 135, 133 | 147, 153, 290, 570, 1,129 |

The last row grows as any group's failovers would: followers lengthen their wait each time that they lose a leader.

Witnesses take no part in the routing gossip, whose maps are indexed by data group. So a witness's process that is away from its home dials its groups' voters, and those tell it where the others are.
That finds a witness whose five voters have all moved. It fails if its groups have all left their homes too, and `fleet.toml` must then be corrected.

## Recovering a witness
A record that has gone back in time can let two eras answer, whereas one that is gone is only replaced. So a voter deletes the records at every signed founding, unless the order says that nothing is lost.
The command says so only if three disks are current and nobody had to be named as dead. Even that rests on the operator's word that none of the three is a copy, so the plan says so, and offers `--forget-records`.
Always deleting was simpler. But a fleet with one witness would then need a recovery of every group, after the loss of only two disks.

## First measurement
`go run ./tools/measure --secure --fleet 10 load --clients 200 --duration 15s` offers 21,250 commands a second, with TLS and real syncs. At that time `MUSTER_WITNESSES=2` gave its fleet witnesses.
The rows ran in turn, three times, on an otherwise idle virtual machine with 32 AMD EPYC cores. CPU is that of all voters, the witnesses' included. No call failed, and no answer was wrong.

| | µs a command | write p50, ms | write p99, ms |
|---|---|---|---|
| 939c3e24, marks | 454, 471, 435 | 8.0, 8.6, 7.5 | 17.0, 20.4, 13.3 |
| 29e8804d, marks | 435, 464, 426 | 7.5, 8.4, 7.2 | 13.6, 18.7, 15.7 |
| **29e8804d, a pair, with a witness's round every 1 ms** | 315, 323, 313 | 6.1, 6.3, 6.1 | 10.9, 10.9, 10.9 |
| the same, every 2 ms | 310, 295, 307 | 6.6, 6.4, 6.5 | 12.9, 10.7, 11.9 |
| the same, as soon as the last has ended | 317, 317, 322 | 6.0, 6.2, 6.2 | 11.1, 10.6, 34.8 |
| one group and ten clients, with neither | 143, 154, 151 | 3.9, 3.9, 3.9 | 6.3, 6.4, 6.7 |
| one group and ten clients, with its witness | 299, 307, 341 | 4.2, 4.3, 4.4 | 6.9, 6.9, 23.6 |

So witnesses take about 30% less CPU than marks, and a fleet of one group pays twice its CPU and 0.4 ms. We had expected the witness's pace to matter more. It is a quarter of `round_interval_ms`, which had the steadiest p99.
The cause of the two high figures for p99 was not looked for. Runs of every kind had stalls of 40 ms or more at p99.9.

This does not show that witnesses beat *tuned* marks: a prototype of those, on the event loop and with MACs, took 299 µs where the marks beside it took 513. Nor does it include network delay.

## What was rejected
**A bequest.** A departing voter would commit an entry that lets two sponsors seat its successor, so that a group of three could survive a restart. But the voter can acknowledge a write with the two
silent voters after that entry, and one copied disk then loses it. [bequest.pml](../spec/bequest.pml) finds that. Stopping first is safe, but helps in no crash, and still fails calls.

## Making them the only design
c3c4afb2 is the last commit that makes a new fleet with marks. No setting leaves witnesses out, since a fleet without them could not restart by itself.

- **Alerts** count witnesses among the groups that are short of voters. Whether one is down goes by the groups' links to it, since a dead witness has no series of its own.
- **Shared volumes** are told by the file system's identity, which each voter reported already. `fleet.toml` cannot know the mounts.
- **New keys for routes** no longer wait for anything, since no evidence of a rollback rests on them.
- The change showed three bugs: [resealed packets](bugs/every-change-resealed-a-witnesss-packet.md), [moved processes](bugs/moved-groups-and-witnesses-do-not-meet.md) and [a hidden quorum](bugs/latched-copies-hide-a-quorum-from-stock-clients.md).

These drills ran on six crowded cores, at a load average above 300. No promise was broken.

| drill | operations checked | |
|---|--:|---|
| `pause --only 'a leader' --seed 42`: five pauses of 40 s, with 5,000 to 10,000 writes in flight | 401,868 | the longest gap in writes was 8.8 s |
| `drain --groups 12 --rate 1000 --seed 42`: three drains of 11 of the 70 processes | 92,633 | no call to an untouched group failed. The slowest took 1.8, 1.7 and 0.3 s |

## What remains
See also [what founding lacks](witness-founding.md#what-remains).

- Not measured: one witness that carries 40 groups and 25,000 writes a second, network delay, and notes without tails. A witness's voter has a data voter's memory budget.
- Time those drills on a quiet machine. At a load average of 500, one write to an untouched group took 2.8 s, and we did not show that only the crowding caused that.
- Prometheus's list of targets has a witness's voters only at their homes.
