# Compressing entries and snapshots
<!-- topic: speed -->

**Chosen:** a leader logs an update as a diff from the session's stored value, and compresses the entry with MinLZ. Snapshots have MinLZ, and on disk Huffman codes too.
A JSON write takes 210 bytes a copy, not 1,086, and a snapshot a third of its size. Noise is seldom tried.

Entries have since been given [codes and packed digits, and are decoded once](fewer-bytes-in-entries.md).

## The problem

`carrier` has 250,000 writes a second. Five copies are 1.4 GB a second of log, and as much again of snapshots, on a disk that takes 2.0.
Its nine million sessions are 64 GB in five snapshots, and each voter kept two, and a log. So `edbca18c` [filled 78 GB](runs/baseline-edbca18c.md) before the load began.

The roofline is what changes. An update alters about 110 bytes of its value, and needs 40 more for its key, ID and fence.

## The library

These are for a value of 1 KiB among 60 others, on one core.

| | JSON: bytes | compress, ns | expand, ns | noise: compress, ns |
|---|--:|--:|--:|--:|
| S2 | 490 | 860 | 300 | 170 |
| LZ4 | 481 | 2,070 | 170 | 100 |
| **MinLZ, superfast** | 491 | **590** | 260 | 75 |
| MinLZ, fastest | 472 | 840 | 300 | 70 |
| **S2, then Huffman codes** | 342 | 1,530 | | 400 |
| Zstandard, fastest | 258 | 3,350 | 650 | 70 |

Zstandard would take 3.6 cores for the carrier's snapshots, by calculation. MinLZ alone would need 82 GB of disk, or snapshots half as often again. Huffman codes after MinLZ lie between.
Entries and transfers do without them, since a leader's loop makes those.

## Each change alone

`go test ./internal/lab/bench/oracle -bench Compression` has uneven keys, 80 writes in an entry, and two entries in flight. Its times include applying the write.

| a write of 1 KiB, three runs on a crowded machine | bytes | leader, µs | follower, µs |
|---|--:|--:|--:|
| JSON, plain | 1,086 | 1.2 to 1.5 | 1.1 to 1.3 |
| MinLZ alone | 482 | 2.1 to 2.9 | 1.9 to 2.4 |
| diffs too | **209** | 2.8 to 3.4 | 2.2 to 2.6 |
| noise, plain | 1,089 | 1.1 to 1.3 | 1.0 to 1.2 |
| noise, as it now is | 1,089 | 1.2 to 1.4 | 1.1 to 1.3 |

A snapshot shrinks to 0.46 with MinLZ, at 1.0 µs a session, and to 0.32 with Huffman codes too, at 1.8.

On an idle 32-core machine, `half --values json` had these write p50/p99 in ms, in turn, for 4 s each. The host stole under 0.4 cores.

| | | | | servers, µs a command |
|---|---|---|---|--:|
| plain | 30.6, and 1% failed | 13.7/22.5 | 14.5/22.9 | 20 to 25 |
| MinLZ alone | 14.0/23.7 | 11.8/20.1 | 11.4/19.8 | 21 to 22 |
| diffs too | **10.0/17.4** | **8.9/15.2** | **9.3/16.1** | 21 to 22 |

So it saves no CPU: what it costs is about what it saves in links and files. The gain is the disk's.

**Diffs within an entry would gain nothing,** since it seldom has two writes of one key. These are against the store, whose record the write must fetch anyway.
A library can take the old value as a dictionary, but S2 and Zstandard index it first, which costs more than the rest together. So the diff is ours, in 150 lines. It knows no format.

## Why a diff is safe

The leader makes the diff when it proposes, and followers use it when they apply. Between those, earlier entries are applied. So the leader takes no diff from a session that one of them may write, move or expire.
That reasoning is subtle, and a mistake would corrupt values. So nothing rests on it:

- A diff names the version that it is from. If any session has another, **the whole entry is void** on every replica, the leader included, whose clients get `UNKNOWN`. A void entry is logged as an error, and fails the simulator.
- A checksum of the writes was the first plan. But nothing could be done about a mismatch except to crash, and a lying leader could then stop its followers for good.
- Making the diff an argument of the write fails, since the reply to a repeated ID depends on the whole value, whatever has become of the session.

Everything that carries an entry treats it as bytes: Raft, the log, tails, trails and salvage. Each applies it just after its predecessor. Backups and parcels are made from the store, and have not changed.

A follower expands the outline twice: once to check it before storing it, and once to apply it. Keeping it would save about 60 ns a write.
An entry is padded to a sixteenth of its writes, so that no limit on bytes in flight or in a log stands for unbounded work.

## Keeping users apart

Whoever can write beside a secret and see the compressed length can guess that secret, a byte at a time. Lengths show on the wire, on a disk, and in timing.
A window for each sender would do for entries, but a snapshot does not know who wrote what. So one rule serves both: **keys share a window if the same users may write them,** since those may read them too.
While any writer has prefixes, only values are compressed. Keys, owners, IDs and aliases are not, since a user may be unable to see an alias of its own session.

The first version made a diff in 1.4 µs, and hashed each ID twice. Trying an unchanged length first, and fetching only the sessions ahead, took the leader's extra cost from 2.0 to 1.55 µs a write, and a follower's from 1.15 to 0.85.

## The disk

| | before | now |
|---|---|---|
| a checkpoint is due when the log has | 128 MiB and half the sessions' size in memory | 128 MiB and half their size on disk |
| the old snapshot is kept, to be overwritten | always | up to 128 MiB |

With all of this `carrier` took at most 48 GB in its first run, of 70 s. Loading it wrote 64 GB.

## A restart

Both of a restart's cores now work: one reads, expands and checks, while the other applies. A voter that is being rebuilt writes its first snapshot without Huffman codes, since the group waits for that.
A log of the same length now holds five times the writes. With a million sessions a restart replays up to 2.2 million, where it replayed 0.9. That is the price of snapshots that are a third as frequent.

One run of `measure large restart rebuild restart` had a million JSON sessions, which are 1,254 MiB, and 16,000 writes a second, on an idle 32-core machine.

| | took | the aim |
|---|---|---|
| a restart, after 50 s of load | 7.5 s | 4 |
| a restart, just after a rebuild | 4.2 s | 4 |
| a rebuild | 17.8 s, with no voter above 1.35 times the data in memory | 10, and 1.5 times |

**So both times miss,** and these two changes were not timed alone. A restart reads its files twice, since it checks those that it keeps. A rebuild receives the whole snapshot, at a limited rate, before it begins to write it.
Writing the chunks as they arrive is the next thing to try.

## What is left

- A create, and a write to one of the few hottest keys, are not diffed. They are a fifth of the writes, and half of the bytes.
- Compression runs on the leader's loop. A thread would cost a round two more wake-ups, and a connection's own thread sees too few values to find much in common.
- A Nudsf gateway is one user, so its realms share windows.
