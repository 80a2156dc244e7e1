# Events of every kind, timers, and fencing an owner
<!-- topic: sessions and commands -->

An SMF written for Muster met three gaps. Only expiry made events. A session had one TTL, which deleted it. And a take-over
stopped no create, and took 118 s for 500,000 sessions in one group. A gateway for Nudsf needs the first two as well.

All figures are from three cores of a 32-core machine whose load average was 220 to 460, with every voter, witness and client on those three.
The options that were not chosen were reasoned about, and not built.

## One queue, or one for each consumer

The first idea was to tag the events of the one feed with kinds, and filter at reading. A stopped consumer of updates would then push out
another's expiries, `missed` would count other people's events, and a consumer of rare timers would read and acknowledge every update.
So a consumer with a selection gets its own `feed`, of the same type and with the same ops. Events share their bytes in memory, and count once for each feed.

The budget is 32 MiB for all, and the largest feed loses its oldest. It is outside `max_store_mib`, or a stopped consumer would bring `OOM` to a small store.
The memory formula was left alone. Under the strains of `test/memory_test.go` at the least budget, 256 MiB, voters peaked at 203 to 222 MiB with a stopped consumer, and 113 to 211 without.
**That is little slack,** and it is why the budget is not larger.

The shared feed of expiries keeps its own rule, since an active consumer there is promised every event of a mass expiry. That is safe only because an expiry frees what its event takes.

| a write of 1 KiB in the store alone, with the feeds full | ns | allocations |
|---|---|---|
| no consumer | 410 | 0 |
| one | 1,400 | 1 |
| eight | 2,900 | 1 |

With no consumer, eight alternate runs of `BenchmarkStore` gave 1,144 to 1,723 ns a command before (median 1,440), and 1,128 to 1,789 after (1,499). The noise hides any difference under about 5%.

## Order across a move

The plan was for the target's events to wait until the source's had been acknowledged. That needs a new message between the groups, and a stopped consumer would hold it up for ever.
Instead unread events go in the parcel, after the sessions, and leave empty places in the source so that numbers and cursors stay good. Three more rules follow, each with a mutant:

- The source gives no event of a hash slot that it is packing, since an earlier one may have left.
- The target fires no timer and expires nothing in a hash slot that it is unpacking.
- A group that gives up its last hash slot passes on its count of missed events.

A page that was read before the freeze can still be handled after later events, as a repeat. So events have serials. They are not versions, since
a timer that took a version would fail its owner's `IFVERSION`, and change an ETag that no client had written.

## Timers

A timer is a label, so it needed no new place in records, ops, parcels or backups, and is set in the same write as the value.

For absolute times the plan was to keep an offset between log time and the date, and log corrections. An offset can be wrong after any outage, move or restore.
Instead the leader logs its date when the earliest timer is due, and the store keeps no date. Relative timers stay on log time: as instants, they would fire early under a new leader whose clock is ahead.

From due to the Go handler, by `BenchmarkTimers`, in one group with its data in memory:

| | least | median | p99 | most |
|---|---|---|---|---|
| idle: 20 timers in a minute | 6 ms | 7 ms | | 155 ms |
| 2,000 a second | 3 ms | 134 ms | 257 ms | 278 ms |
| 22,500 at one instant | 12 ms | 362 ms | 399 ms | 399 ms |

Nearly all of that is the 250 ms for which `turns` gathers events.

## Fencing an owner

The fence comes first, so the owner gains no session, and one pass over the rows is complete. The client drives the pass with a cursor. A pass in
the background would need its progress in snapshots and parcels, and its caller would have to poll anyway.
A step hands over about 1,200 sessions of 1 KiB in 0.3 ms, so the time is that of 410 rounds, and the processor's share is 0.12 s.

`BenchmarkFenceOwner`, with 500,000 sessions, and another client that writes 500 times a second:

| | runs | seconds | others' p99, ms | their p99 at rest |
|---|---|---|---|---|
| one group, data in memory | 5 | 1.8 to 2.0 | 42, 13.4, 12.8, 11.5, 12.0 | 6.8 |
| two groups, data in memory | 5 | 1.2 to 1.3 | 17 to 21 | 7.3 |
| one group, on the shared disk | 4 | 2.0 to 3.2 | 29 to 45 | 28 |
| two groups, likewise | 4 | 1.3 to 2.1 | 20 to 182 | 18 |
| one group, while that disk was swamped | 5 | 4.9 to 8.1 | 37 to 599 | 175 |
| two groups, likewise | 5 | 2.9 to 5.8 | 34 to 353 | 313 |

`TakeOver` was to become this call. It could not: its callers choose an heir for each session, get back exactly what they took, and may go on using the
old owner's name. So it stays for chosen sessions, and the documents and the example use `FenceOwner` for a failure.

A fence has a prefix because owners' names belong to no user. Without one, any user could shut another's instance out.

## What remains

- Measure the take-over on a quiet machine with real disks. If others' p99 is over 15 ms there, halve `takeOverWork`, which doubles the time.
- The budget is not a setting. A take-over makes events faster than a consumer reads them, so one that wants values may miss some beyond 29,000 in a group.
- Events in a parcel count toward `max_store_mib` until the move ends.
- Nothing lists a group's consumers, and one that is gone keeps one of the 64 places.
- A snapshot copies 24 bytes for each unread event on the loop, up to 8 MB.
