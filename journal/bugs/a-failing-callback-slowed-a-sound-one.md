# A failing callback slowed a sound one

**Found by** an independent tester of the connectors (a model).

**How it showed.** One record was written 400 times a second, and one of its two callbacks failed. The other's notices came 16 to 20 s late. At 2,000 writes a second on a busy machine it lost some as `missed`.

**Cause.** A chain's notices were parked in order, one Raft round each, while the feed waited. [Earlier fixes](one-dead-subscriber-costs-a-healthy-one-its-notices.md) had made only the listings cheaper.

**Fix.** One `MULTI` parks up to 512 KiB of a chain, which is 256 small notices. Each is stored as before, so gateways of `edbca18c` can share the outbox.

**Not chosen.** `SESSION.ATOMIC` takes 48 at most, fails as a whole when one event has come again, and gives the notices an owner, so that older gateways could not delete them.

| 6,000 writes at about 350 a second, on three shared cores | the sound callback's median lag, in three alternate runs | its longest |
|---|---|---|
| `edbca18c` | 11.4, 11.3 and 6.8 s | 14.1 s |
| with the fix | 0.21, 0.21 and 0.20 s | 0.32 s |

The loss at 2,000 a second was not reproduced, before or after.

**Cost.** A full store now refuses such a run of notices as a whole. Each is reported as lost, as before.

**Test.** `udsf.TestALongChainIsParkedInAFewRounds`. It took 656 calls before the fix.

## A long lane still cost the other callback its notices

A second reader (a model) ran `journal/scripts/clients/a-dead-callbacks-long-lane-costs-another-its-notices.py` of `edbca18c` after that fix, on three cores of a very busy machine.
It parks 10,000 notices for a dead callback, and then writes 80 records a second, most of 34 KB. The sound callback lost 1,097 and 3,111 of 4,800 as `missed`. One run of `edbca18c` lost none.

**That was no regression.** Side by side on three cores, neither build lost any, and their gateways took 8.3 and 8.7 s of CPU. On one core each, at 160 writes a second, both lost half. The change to lookups sends the same searches as before.

**Cause.** A page of events ends at 256 KiB, which is eight such records. So the feed needs nine pages a second, and each round that a page takes counts. The backlog added these:

| what | now |
|---|---|
| Each second a turn listed the lane twice, and a survey once. That was half of the gateway's CPU | A turn remembers a long lane, and searches only for what is beside it. A survey counts it, and lists it if that is a sixteenth off. Both list it anyway once for each 256 notices' worth of turns |
| A page waited for a survey if the last was 3 s old | It waits only for the first, or if it would otherwise drop a notice |
| After its posts, a page patched the tick, and then parked | Behind a waiting chain, all three happen at once |
| A search for 127 chains gets about seven notices a round, since a voter bounds a page's comparisons. One long chain made it go on until it had 127 | Searches for 24 chains run side by side, and then for 6 and for 1. That is three rounds at most. This was read, and not measured |

**A chain was drained at three rounds a notice,** so a callback of a busy record [never caught up](../runs/a-tester-of-order-owners-clocks-and-notices.md).
Now one `MGET` reads a run, and one `MULTI` removes it. Runs double up to 512 KiB, so a dead callback still costs one read. The subscription is read every 100 ms, as in the feed.
A turn goes on with what was parked meanwhile, or else the chain would never be empty when the feed looks. 600 notices took 1,274 calls, and now take under 120.

One fleet on one core, with 10,000 parked, and 100 writes a second for 12 s. The gateway was swapped between the runs, which alternate. The machine's load fell from 460 to 240, so trust the CPU more than the lags.

| gateway | its CPU | the sound callback's median lag |
|---|---|---|
| before | 3.5, 3.0 and 4.5 s | 4.7, 3.3 and 7.1 s |
| after | 1.7, 2.0 and 1.8 s | 3.3, 4.1 and 0.7 s |
| after, with nothing parked | 1.8 and 1.8 s | 0.8 and 0.8 s |

That core then drained 10,720 notices in 10 s, in order, with one repeat. The changes were not measured one by one.
At 160 writes a second on one core, under a load of 430, the new build still lost 1,767 of 4,800, against 2,438 before and 2,916 for `edbca18c`. That run had no control. [Later ones did](writes-outran-the-feed-of-notices.md), and led to another fix. The voters took four times the gateway's CPU in it.
The script passes on three cores, with a longest lag of 0.3 s, but so did the older builds at that load.
Beside a gateway of `edbca18c`, at 200 writes a second, a callback that failed for 15 s got all 8,000 notices in order.

**Not chosen.** Listing a long lane less often, and nothing else, delays the other chains in it, and leaves freed room unseen. A tag on each chain's first notice, or a key that announces new chains, misses what older gateways park, and races with a drain.
Ranges could skip a long chain by the index, but when the index gives up, their many operators leave a few rows to each round.

**Cost.** A crash repeats up to a run of notices, where it repeated one. A host with over 256 notices in more than three chains of a lane has its new chains there first retried after one turn for each 256.
The count, and the search beside a long lane, still take a round for each thousand notices or so. Their replies are empty, and no page waits for them.
As before, a turn that drains, or whose callback hangs, keeps its lane for up to 5 s, and a host that begins to hang holds a page for 2 s.

**Tests.** `test/udsf/backlog_test.go`. Five failed before the fix. The other two guard the order and the new chains beside a remembered lane.
