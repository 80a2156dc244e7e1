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
