# Writes outran the feed of notices (open in part)

**Found by** a reader (a model), as [a dead callback that cost a sound one its notices](a-failing-callback-slowed-a-sound-one.md). A tester (a model) then saw losses in its controls too.

**How it showed.** A fleet and its gateway shared one core, and took records of 34 KB. A callback that never failed lost up to four fifths of its notices as `missed`, and every write succeeded.

**Cause.** Nothing tied the writes to the feed. That takes about seven rounds for a page of 256 KiB, which is eight such records, and any number of writes share one round. Where rounds are slow it falls behind, and the group drops what passes 32 MiB.
A dead callback only lowers the rate at which that begins, by the rounds that park its notices. At 260 writes a second the sound callback got 4,424 of 7,800 beside a dead one, and all in the control. At 400 it got under a fifth in both.

**Fix.** A gateway's writes of records wait once it is 4 MiB ahead of a group's feed. It goes by the date that each record carries, so it needs no new command, and any gateway's pages count. If 4 MiB or 256 writes are waiting, the next gets 503. See package `pace`.

| 15,000 writes, offered at 500 a second on one core of a busy machine | the sound callback got | the writes took |
|---|---|---|
| before, beside a dead callback, in three alternate runs | 2,329, 2,061 and 2,200 | 30 s |
| after | all | 36, 38 and 38 s |
| before, in the control | 2,481 | 30 s |
| after | all | 31 s |
| 10,000 through three gateways, before | 1,683 | 20 s |
| after | all | 26 s |

No write failed. The rules about other gateways' clocks came later, from reading, and one more run with one gateway and one with three lost nothing. No run had clocks that differed.
With two groups and 32 writers, all 4,424 notices came. Each group was then frozen in turn: the writes to the other waited once, for a second, and about 2,600 of its 4,200 notices were lost each time.

**The first design** [waited for any feed whose pages took under half a second](../patches/pacing-behind-any-quick-page.diff). A callback that took 300 ms then cost the other no notice, where it had cost 282 of 2,000. But 20 s of writes took 57 s, 128 failed, and one waited for 5 s. So one subscriber could stall a storage.
Now writes wait only if the time of sending is in proportion to that of a round. With that callback they are as quick as before, and as many notices are lost.

**Not built.**

- Larger pages, or fewer rounds for each, only move the rate at which the loss begins.
- Parking a slow callback's notices while the feed is behind would spare the others. But one pause of a sound callback would then park its notices too, and at these rates its room is full in about a second.
- Waiting for a feed that needs a dead group would let that group stop the writes of all others.

**Cost.** On a busy gateway, writes of records are slower, or are refused. After a feed has stopped they wait for up to a second. While the pages are full, a gateway whose clock is behind makes the others wait longer.

**What is left.** A slow callback, or a dead group, still holds up the feed until events are dropped. Each page needs the storage's settings and the subscriptions that name no record, and each of those is in one group. Copies in every group would need a protocol of their own.
Deletions are not counted, since the gateway does not know their size.

**Tests.** `udsf.TestAWriteWaitsForAFeedOfChangesThatIsFarBehind`, and those of `pace`. `TestOpenBugWritesOutrunAFeedThatASlowCallbackHoldsUp` and `TestOpenBugTheNoticesOfEveryGroupNeedOneGroup` show what is left.

## Several storages, or large records, still lost notices

A tester (a model) flooded one gateway on one core, with a prompt callback and no fault. Each rule below answers one cause.

| cause | now |
|---|---|
| Each storage had a window of its own, but a group has one buffer | They share the window. One with less than its share goes ahead up to 6 MiB in all, so that it seldom waits for another's feed |
| Writes waited only after a quick page. An idle feed has no pages, and the flood made the first ones slow | After a second with no write, an open feed counts as caught up, unless its last pages were held up. Lookups are judged by their mean |
| Writes under way did not count, and all that waited were let go together. 64 of 500 KB fill the buffer | They count, and go in order. A patch counts as much as the last few writes. 16 MiB may wait, where 4 did |
| With 20 busy storages a page took over a second, so the pacing lapsed, and the flood then kept the pages slow | The limits grow by seven times what a write to that group takes, up to 2 s |
| A write that had waited carried the date of its arrival, so a page of meanwhile seemed to have handled it. This was read | It is dated when it goes ahead |

| gateways, storages, writers, size | heard before | heard after |
|---|---|---|
| 1, 10, 64, 34 KB | 3,474 of 8,000, written in 7 s | all, in 13 s |
| 1, 1, 16, 500 KB | 1,114 of 1,500, in the tester's run | all |
| 1, 1, 64, 500 KB | 70 of 1,000 | all, with about eight 503s for each write |
| 1, 20, 40, 500 KB | 133 of 600, with only the first three rules | all |
| 4, 1, 64, 500 KB | not run | all |
| 3, 1, 63, 34 KB | all but 253 and 444 of 6,000, in the tester's runs | all, in six runs |
| 3, 10, 60, 500 KB | 116 of 600, without the last two rules | **still 158 to 369** of about 600, in four runs |

The machine's load was about 400, and most rows are one or two runs. All had one group.

**Wrong guesses.** The ceiling of 6 MiB alone did not help 20 storages: 139 of 600 were heard. The fourth rule at first measured a write from its arrival, and so counted its own waiting as load.
A fixed share for each storage was not built, since one busy storage among thirty would get half a page.

**Cost.** Beside a callback of 300 ms, 10,000 writes took 19, 18 and 14 s, against 16 and 15 s. Beside one that hangs they took 22, 20 and 20 s, against 16 and 15 s. None failed, and the slowest took about 3 s in both builds.
A burst of over 4 MiB can wait for a feed that has stopped: for 1 s, or 3 s if writes are slow. It gets 503 for what passes 16 MiB or 256 writes.

**What is left.** Gateways know nothing of each other's writes, and each sees only some of the pages. One that gets none of a storage's for a second or so takes its feed to have stopped, and lets its writes go. A bound for all would have to come from the group.

**Tests.** Those of `pace`, from `TestStoragesShareAWindow` on.
