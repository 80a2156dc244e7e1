# Hashes and lists
<!-- topic: sessions and commands -->

**The problem.** Of the telecom programs that were tried unmodified, Kamailio's topos sends `HMSET` and `HGETALL`, and FreeRADIUS's rediswho
`LPUSH` and `LTRIM`. Neither could store anything. Each keeps one call or one subscriber under a key. Sessions must not pay for this in time or in memory.

## One value for each
These were weighed on paper, and only the last was built.

| option | why not, or at what price |
|---|---|
| a record for each field or element | large ones would be cheap to change. But deleting, expiring, moving and backing up a key would each become many steps that must look like one |
| the leader reads, changes and writes back a string | the log gets the whole value each time, and two commands in flight on one key conflict |
| **one value, and the command goes in the log** | every command costs in proportion to the whole value, which is limited to 1 MiB |

So snapshots, moves, backups, expiry and `WATCH` treat a hash as they do a string. There are two new kinds of op, a write and a read. Each splits the
value into elements, calls one of 17 small functions, and joins the elements if they have changed. The 27 commands are rows of a table over those functions.

The type is one byte after the record's value, and a string has none. So no session's record has changed by a bit.

## Lengths take four bytes
With a varint, 1 MiB could hold a million empty elements. With four bytes it holds a quarter of that, and a value's size then bounds the work
on it, so a command can be weighed by the size alone: 8 KiB, and four times a record of over 2 KiB. A unit of weight is meant to be about a nanosecond.

| `BenchmarkCollections`, in the store alone | instructions | weight |
|---|--:|--:|
| `LTRIM` that rewrites a list of 12 elements | 3,800 | 8,200 |
| `HSET` of 16 fields in a small hash | 26,000 | 9,400 |
| the same in a hash of nearly 2 KiB, of tiny fields | 65,000 | 9,400 |
| `LTRIM` that rewrites 1 MiB of 100-byte elements | 1,400,000 | 4,200,000 |
| the same with 262,000 empty elements | 20,000,000 | 4,200,000 |
| `HSET` of 16 fields among 95,000 | 28,000,000 | 4,200,000 |

The first weight was eight times the record, which was more than the worst case needed, and left room for few pushes in one transaction. A voter that has met
the largest list keeps about 9 MiB of buffers for it, which `max_store_mib` does not count. Size alone was not enough in four places:

- **Small writes add up.** The front end ignored small writes when it guessed how large a record would be by a command's turn. A pipeline of pushes is now charged for the list that it will build.
- **`HMGET` can name one large field a thousand times.** Each repeat is weighed as a whole record, and the reply is limited to 16 MiB, as `MGET`'s is.
- **`HSET` of 500 fields among 95,000** would be a product if each were searched for. One pass looks each stored field up in a map of the arguments.
- **`HSCAN` with a pattern** costs the pattern's length times the fields'. So it has real pages, and a field is limited to 1 KiB. It goes from the last field
  to the first: a deletion moves fields only toward the front, so a plain index as the cursor can repeat a field and never miss one.

## Earlier builds
A write needs feature level 3. That alone leaves a hole: a move or a restore brings records from another store, to a group that may still have old voters.
So the level of those ops depends on what they carry, and `resize`, `move` and `restore` check the voters' levels before they change anything.
An earlier build refuses the extra byte in a parcel, and the new kinds of item in a backup, so it never takes a hash for a string.

`GETDEL`, `GETEX` and `SET ... GET` are a read beside a write, and the write must now fail on a hash. A new flag says so. Old voters ignore
it, which is right, because a group that has one holds no hash.

## The cost to sessions
Instructions for each iteration, at `2d2e0b2` and at `13222af`, which has this, [`ONCE`](once.md) and some unrelated changes. Each is three runs under
`valgrind --tool=cachegrind --cache-sim=no`, with `GOMAXPROCS=1 GOGC=off`, as the difference between two values of `-test.benchtime`. Time was not measured on a quiet machine.

| | before | after |
|---|--:|--:|
| `frontend.BenchmarkSteadyLoad`, 48 commands | 323,800 to 324,200 | 328,300 to 329,500 (1.3% to 1.8% more) |
| `session.BenchmarkStore/sessions=22500`, 34 ops | 123,200 to 124,400 | 124,200 to 125,800 (at most 2.1% more) |

## Left out
`LMOVE` and `RPOPLPUSH` have two keys, and would be the only commands that do not fit the table. `HINCRBYFLOAT` depends on C's `long double`, and `HRANDFIELD` on chance.
Kamailio's usrloc and dialog keep sets with a member for every subscriber, which one value of 1 MiB cannot be.
