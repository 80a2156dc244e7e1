# Pools of addresses, and fenced counters
<!-- topic: sessions and commands -->

## The problem

Every SMF needs unique addresses and tunnel IDs. The example tried aliases at random. In a trial with 4,096 addresses, an establishment took
11 ms with the pool half full, 65 ms at 90% and 500 ms at 99%, and it took 19 s to find the pool full.

## Where a pool keeps what is free

Only the last was built. The others fell to these arguments.

| | why not |
|---|---|
| a stored bitmap or free list | It is a second account of what aliases already say. Each move, restore and repair would have to keep the two in step, and a lossy recovery could not |
| blocks that are lent to groups or clients | A lent block must be taken back from a holder that may only be paused, which is the aliases' protocol again |
| **a value is free while its alias has no reservation** | Safety is that of aliases, with no new rule. The pool stores 42 bytes: its range, its quarantine and where the last take ended |

The definition is a record among the sessions, so snapshots, parcels and backups have no new item. A quarantine is a reservation with a deadline,
which parcels already convert to time left. The index of reserved numbers goes by the aliases' names alone. So it does not matter whether the pool or its
reservations are restored first, and a pool that a recovery has lost can be created again without giving out what is in use.

The index is a binary trie with counts, whose leaves are bitmaps. A tree of runs finds a gap as quickly, but cannot count a range exactly once a pool has been made narrower.

## A take, as the pool fills

`BenchmarkTakeAndRelease`, on a pool of 16 million. Each take follows the release of a random value. These are single runs on a shared machine.

| values in use | a take, at first | now | memory for each |
|--:|--:|--:|--:|
| 1,000 | 1.1 µs | 1.0 µs | 122 bytes |
| 8,000,000 | 10.9 µs | 1.6 µs | 110 bytes |
| 15,840,000 | 21.0 µs | 2.5 µs | 110 bytes |

I had expected the trie to be the cost. It was the table's search for its lowest free row, which went on word by word from the last hole,
so that any large table with scattered deletes paid it for each create. The set of rows now has a set of its full words, and so on upwards.
What is left of the slope is likely to be cache misses in 1.7 GB of records, and is a thousandth of a round.

## Freeing within a minute

The usual sweeper asks about each reservation, and so waits until a quarter are unused. For 16 million, once a minute would be 270,000 questions a second.

| | |
|---|---|
| a session's group tells the pool's when the session ends | It needs a stored queue, which must also be moved and restored. It misses takers that crash, and sessions that a recovery loses |
| **compare lists** | Each group indexes the values that its sessions carry, and lists them at a byte or two each. The pool's leader takes the usual steps for those that nobody lists |

The lists are hints, and the revocation still decides. Listing 15.8 million took the store 140 ms, in pages of 8,192. Sweeps are 4 s apart, or ten times what the
lists took, up to 20 s. A pool's leader keeps a connection to each group whose sessions have its values, so a fleet with a pool in every group has one for each pair of groups.

On two real groups, with a pool of a million that was full, 100 values were free 16 s after their sessions' deletion, and then 50,000 after 5 s. No larger pool was run on a fleet.

A taker has ten seconds, where a writer of other aliases has two. A revocation refuses all older tokens of its hash slot, and all of a pool's
have one hash slot. So the usual sweeper passes over pools, or it would spoil every value that was taken ahead.

At first only a leader noted which tokens were that old, so each change of leader began the ten seconds again. In a minute of the outside check's faults, values were
then reused only 13 times. Followers now note it too, which wakes them every 14 s, and the same scenario reused 47.

## Values that are kept ready

A reservation names its session's key, because that says which group to ask before it is freed. So a value cannot be reserved for a key that is not yet known.
`KeepReady` is therefore for a function that chooses its keys, and `TakeAhead` overlaps the take with other steps for any other. The proxy keeps none ready, since
its programs choose the keys; they can send the take early.

## Drawing IDs in a hash slot

Trying at random takes 16,384 hashes for each ID. CRC-16 is linear, so a table of the last four hexadecimal digits gives an ending that suits any beginning, as a rule at the first or second try.

`BenchmarkEstablish` has one caller create sessions with an address, a SEID and a TEID, on two groups that share three cores of a busy machine. These are three runs' means, in ms.

| no aliases | three aliases of any hash slots | a take, and then a create with drawn IDs | a ready value and drawn IDs |
|---|---|---|---|
| 1.2, 1.8, 1.2 | 2.7, 4.3, 3.0 | 1.9, 4.0, 2.5 | 2.1, 1.7, 1.7 |

The last shares its cores and rounds with the take that replaces each value.

## Counters

`BenchmarkFencedCounter` has eight callers count for one session, on that fleet. These are counts a second.

| `Modify` | `Hold` and `HIncrBy` | an unfenced `HINCRBY` |
|---|---|---|
| 199, 253, 203 | 3,944, 4,801, 2,937 | 4,337, 6,423, 4,746 |

A remembered reply has room for one sum, and an uplink and a downlink counter are usual. Replying with no sums would leave a quota to a second read, and `APPLIED` would lose them in just
the failover for which IDs exist. So each further two sums get a remembered reply of their own, under an ID made from the command's. Moves and backups treat those as any other.
