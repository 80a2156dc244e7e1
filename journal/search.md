# Searches: one index that only narrows, and lookups that are aliases
<!-- topic: sessions and commands -->

## The problem
Listing two sessions among 67,500 by their hash tag took 590 to 740 ms, since the client filtered the whole fleet's keys. A listing by tag took 53 to 110 ms, since each leader looked at every session.
Nudsf also needs tags with several values, ranges, AND, OR and NOT, and an AMF finds a phone by a tag that is not declared unique.

## The index
Each table has a B-tree (`tidwall/btree`) of 32-byte postings with no pointers: the name's hash, the value's first 22 bytes, its hash, and the row. It only says which rows to look at, and the filter is applied to each record.
So a collision, a long value or an unfinished index costs time and never an answer, and `SESSION.LIST`, `SCAN`, `FIND` and `COUNT` are one loop.

| question | chosen | not chosen, and why |
|---|---|---|
| the order of pages | by row | by value: an update could move a match behind the cursor |
| a range | read up to 32,768 postings into a bitmap of rows, for each page | sorting them, which by estimate allows an eighth as many in the same time |
| `GE` and `LT` of one tag | joined while no session has two values of it | always joined: wrong, as a mutant shows. Never: a narrow window would read both halves |
| a hash tag | one more posting, for keys that have one | a chain for each hash slot: every session would pay 8 bytes, and it is not in order of row |
| after a restart | each entry indexes 256 postings and each search 2,048; later rows are scanned | building it while loading: 74 ms for 22,500 sessions with five postings. Only on the first search: each new leader would begin cold |

A posting took 61 bytes and counts for 72. The count follows from the records, so all voters agree, however far their trees have come.

**Cursors could leak.** A page that ends after so many candidates tells a user with prefixes whether others' sessions match. Such a user's pages cover fixed runs of rows, unless it searches within its own hash tag.
That costs it a page for each 4,096 sessions, where others need one in all.

**A wrong guess:** that the limit could rise from 32 labels to 128 at no cost. Changing one tag of such a session took 109 µs and weighed 3 µs, so by calculation one connection could have stalled a leader for half a second.
Beyond eight, each value now adds weight to commands, expiries, timers and parcels (`BenchmarkManyValues`: 104 µs, and a weight of 102).

## Lookups
The first design was an alias that 64 keys may share, with a mark for a value that has become common. That needs its own reservation, sweep, restore and repair, and a lossy recover could lose the mark.
Instead each pair of a value and a key is an ordinary alias, whose name puts all those of one value in one hash slot, and the reservations' index lists them. The sweeper, backups, moves and the repair did not change by a line.
The price is that a common value keeps a reservation for each session, all in one group.

## Measured
`BenchmarkSearch` finds two of 67,500 sessions through the Go client, one search at a time. Everything ran on three cores of a crowded machine. The first run had marks and a load average of 140, and the second witnesses and one of 240. Times are p50 / p99 in ms.

| by | 3 groups | 12 groups | 3 groups, second run | 12 groups, second run |
|---|---|---|---|---|
| hash tag | 0.7 / 4.4 | 0.8 / 5.1 | 1.5 / 6.3 | 2.2 / 8.4 |
| lookup | 1.9 / 7.5 | 1.5 / 5.3 | 3.5 / 11.4 | 3.2 / 9.8 |
| `EQ`, in every group | 0.8 / 4.5 | 3.4 / 5.8 | 2.5 / 7.6 | 6.5 / 13.6 |
| a range, in every group | 0.8 / 4.3 | 4.0 / 9.0 | 2.8 / 9.2 | 7.0 / 15.6 |
| `NOT NE`, which uses no index | 75 / 302 | 105 / 204 | 377 / 469 | 190 / 234 |

In the store (`BenchmarkFind`), a hash tag or a rare value takes 2 to 3 µs and a range of 50 about 30, among 22,500 sessions or 225,000. A page with no index takes 0.25 ms, and the costliest that I could make 1 ms.
Sessions without tags are no slower: an entry of `BenchmarkStore` took 51.0, 51.4 and 49.1 µs, and before 52.0, 53.3 and 50.4.

## Small searches
Each page was weighed as a full one, 1 MiB, so a connection could have only 12 to 16 in flight. Only the last option was built.

| option | why, or why not |
|---|---|
| weigh by `COUNT` | a page that finds nothing can still take a millisecond |
| weigh by what the index has now | writes in flight can make thousands of light searches heavy |
| make every first page small | every larger search takes another round trip |
| try the search on a sixteenth of a page, and if it ends there, hold it to that | chosen. A small search runs twice, and a large one wastes a sixteenth of a page |

`BenchmarkManySearches` has 256 callers of one client and one group. Alternating on a quiet 32-core machine, it made 19,764, 17,851 and 17,617 searches a second before, and 55,462, 50,803 and 50,363 after.

A page may overrun by one record, so the weight includes the largest that the voter has ever held. One session of 1 MiB therefore undoes the gain. A user with prefixes gains only within its own hash tags.

## What remains
- No fleet of 400 groups has been searched. A test shows that both short cuts work while the other group is dead.
- Nothing but `max_store_mib` bounds the reservations of one value.
- `OWNER` and plain prefixes have no index. A posting for the owner would make every handover pay.
- A piece of a parcel is unpacked whole. By calculation, one that is all tiny values takes about 20 ms.
- A search by a lookup asks the silent groups about losses only if it finds nothing, as `Lookup` does. Otherwise its cost would grow with the fleet.
