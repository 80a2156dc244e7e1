# No turn of the loop does unbounded work
<!-- topic: a voter -->

**Chosen:** expiry and timers take a share of log time and weigh their bytes, no table is copied whole, and a move finds its rows and replies by two bytes each. A voter exports its longest turns by cause.

## The problem

Every request waits for the turn that is under way, and all five voters apply the same entry at about the same moment. Tests of edbca18c under stress, and reading every loop in the store, found these:

| what | cause | now |
|---|---|---|
| stalls of 100 to 791 ms, and elections, as a group grew to four million TTLs | the heap of deadlines was one slice, which `append` copied. So were the feeds, the rows' hash slots and a snapshot's retired blocks | `list` keeps them in chunks of 1,024. A snapshot shares a feed's chunks, where it had copied 24 bytes for each event |
| a bystander's median of 180 ms when 25,000 sessions of 16 kB expired | an entry expired 1,024 sessions whatever their size, and copied each for the consumer. So did each write with a TTL, twice | an expiry weighs its bytes |
| 46,000 calls over 100 ms when 100,000 sessions expired | that amount was for each entry, so a busy group did the most | it is a share of log time |
| a resize took four times its plan | see [below](#a-resize) | |
| planning a move read every record on the leader's loop | `Holding` summed them by hash slot. We calculate 300 ms for 750,000 sessions with their aliases, and did not time it | each table keeps those sums |
| compaction looked up every block of a slab, one cache miss at a time | it could not tell which were free | it reads the slab's free list, and fetches the rest together |
| one entry could give back 1,000 slabs after a snapshot | blocks were counted, whatever their size | they are weighed |

## The allowance

Expiry changes the replicated state, so replicas must agree on how much of it each entry does. That rules out a timer, and any look at how busy a voter is.

| option | |
|---|---|
| a smaller fixed amount for each entry | [Tried for timers](open-bugs-of-the-store.md), and undone: an idle group, which has 100 entries a second, then falls far behind. And a busy one still does more the more rounds it has |
| the leader states an amount in each entry | It could look at its queue. But it needs a format, a check of that, and a controller, and knows nothing of its followers' load. Not built |
| **a share of the log time that the entry adds** | chosen. It needs no new state, so snapshots are as they were |

The share is an eighth, by weights of about a nanosecond. A fixed share would cap the rate of timers for good, so it grows by another eighth for each four seconds that the chore is late, up to 1.5 ms an entry.
Writes with a TTL still pay for two expiries, which keeps memory bounded at any rate of writes, but now for two of their own size. What they overpay is carried to the entry's next write, and never beyond the entry.

Leaving an expired record in its slab until it is acknowledged would save the copy. But compaction and snapshots would then have to know of blocks that no row has. The copy is about a third of an expiry's weight, so that was not built.

A move keeps a fixed 2 ms for each step, since calls are waiting for it. A step of a take-over is halved, to the weight that its request already declares.

All this is from feature level 7. `TestChoresOfLevelSixGoAsTheyDid` holds level 6 to a digest that edbca18c gave for a backlog of each kind.

**The cost:** a wave ends later. In an idle group, 100,000 sessions of 1 KiB took one second to become events, and by calculation now take under three. They are invisible meanwhile.

## A resize

Three things made it slow. Each order read every remembered reply, 48 bytes each, while its hash slots were frozen. Replies now have their hash slots side by side, at two bytes each.
Packing looked at each row through two searches of ranges, and now through a bit set.
And an order takes about nine rounds, but at 128 KiB the default rate needs one every 32 ms. So an order now carries what the rate has allowed since the last, up to 512 KiB.
An index of rows and replies by hash slot would end the scans, but would cost every write a cache miss and every record eight bytes.

## What is still not bounded

- `DBSIZE` and a status count the sessions that are overdue, at a few nanoseconds each. That is done again only when another deadline has passed.
- Dropping a consumer frees its unread events in one turn, likewise. So does the end of an inactive consumer's protection.
- A follower applies in one turn all that it has learnt to be committed. Only what its leader may have in flight bounds that.
- A founding looks at every row, while the group serves nothing. So does the `Align` of an old release's log.
- A snapshot's head sorts up to 16,384 revoked tokens and 4,096 fences, which is a millisecond or two.

## Results

Each is one run, on a 32-core AMD EPYC virtual machine that ran nothing else, unless it says otherwise. The first three had three groups, TLS and 50,000 calls a second, whose calm p99 was 7.5 ms.
edbca18c's figures for those are from four crowded cores, so they show the kind of fault and not the size of the gain.

| event | edbca18c | now |
|---|---|---|
| 100,000 sessions expire, with a consumer | up to 46,000 calls over 100 ms | p99 9.5 ms, and 16 at most. The consumer had all after 3.7 s |
| a fence hands over 100,000 | up to 578 calls over 100 ms | p99 9.0, and 14 at most |
| three groups become four, and three again | 156 s, with 14,000 calls over 100 ms | 9.9 and 17.5 s; p99 17.5 and 14.6, and 90 at most. The fleet was new, so it remembered few replies, and we did not record the plan's time |
| 25,000 sessions of 16 kB expire; both builds on three crowded cores | a bystander's median of 185 ms | 4.7 |
| a group grows to 4.3 million TTLs | stalls of up to 791 ms, and elections | no election. The voters' longest turns were 5.2, 8.9, 10.6, 14.6 and 16.6 ms |
| `bursty` | p99 35 to 80 | 29 |

**Two aims are missed.** The turns of 15 and 17 ms were on the two followers that are sent entries in batches, and took a tenth as many turns. No commit waits for those. We did not find the cause of the 10.6.
In `bursty` half of the machine was idle, and the store was not among the top of its profile. By calculation a burst writes 770 MB a second of noise to one disk.
