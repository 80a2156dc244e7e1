# Where a voter's return takes its time
<!-- topic: failovers and restarts -->

**Chosen:** every voter keeps what a missing one lacks, also across its own restart. A catch-up allows for its machine's own swings, has more in flight, and is encoded off the loop. A log is read back only if something else may have written it.

[On separate machines](runs/the-carrier-on-separate-machines.md) a voter of a million sessions took 12 to 100 s to return, and some with a sound log were sent a snapshot.
Figures are single runs on an idle 32-core virtual machine, unless they say *crowded*: four cores of one whose load average was over 150. No answer was wrong.

## Against the hardware

    measure --secure --max-store-mib 4106 large restart rebuild --values json --sessions 1000000 --async

The two builds ran side by side on 16 cores each, with one disk. The second had the higher gain that is described below, and no fingerprints. The state is 1.7 GB in memory, and 0.65 as a snapshot. Times are in seconds.

| commands a second | build | restart: load + join + keep + catch up | rebuild: transfer + write and catch up |
|---|---|---|---|
| 32,000 | 44bc7cb0 | 12.8 = 9.7 + 1.3 + 1.3 + 0.5 | 24.2 = 18.9 + 5.3 |
| | 62996690 | **11.5** = 9.3 + 1.3 + 0.3 + 0.6 | **14.9** = 9.1 + 5.8 |
| 100,000, and 8 s down | 44bc7cb0 | 16.1 = 11.3 + 0.2 + 1.8 + 2.8 | not ended when the run did, after about 40 |
| | 62996690 | **15.0** = 11.2 + 0.2 + 0.7 + 2.9 | **13.2** = 7.4 + 5.8 |

A rebuild's most memory was 1.2 to 1.4 times the data. The disk moves about 560 MB a second for long, so by calculation either needs 1.2 s of it, and about 2 s of one core to load a snapshot. **Both aims are missed,** of 4 and 10 s.

On 21 separate servers under the carrier's load, with that higher gain, drained voters were seated after 16 to 36 s, and 23 at the median. All kept their logs. They read their disks for 11 to 24 s, and took 3 to 8 from claim to seat.

## Why a sound log got a snapshot
These were found by reading, and the first two then reproduced in the simulator. The separate machines' logs were gone.

1. **A voter that had restarted had no entries from before that.** When two stop together, one is a few entries ahead. If that one came back first and led, the other needed a snapshot. Raft now starts with the last 64 MiB that were replayed.
2. **A follower in a quiet group did not know that a voter was missing.** It judged that by an index from two reviews earlier, and so dropped its entries after 3 s. That test is deleted: what some member lacks is always kept.
3. **A copy of a live disk is older than what every voter has stored,** and only 1 MiB of that stayed. Now a thirty-second of the state's size does, up to 64 MiB.

Serving old entries from the disk was not built. Each checkpoint drops them, and beyond a quarter of the state's size a snapshot is quicker anyway.

## Why a catch-up crawled
- **The limit blamed itself for the machine's swings.** Crowded, the followers' median round trip wandered between 4 and 57 ms. [The rule](spare-capacity.md) then paused a third of the time, and mostly allowed under a third of its gain: 4.6 MB a second of 22.
  Harm must now exceed four times the median swing from before the catch-up. In a model of such a machine, the old rule allows 44% of the gain, and the new one over 75%. A first model with even noise showed nothing, because one lucky slow window ends all pauses.
- **The window counted chunks as 32 KiB, but JSON's have 11.** So a third of a megabyte was in flight, which is 11 MB a second where a receipt takes 30 ms. It is now 4 MiB of real bytes.
- **The leader's loop encoded the snapshot,** which takes 1.4 µs a session. Another thread now does.

These three were not timed apart.

**A higher gain was a mistake.** With a snapshot due in 6 s, not 16, a rebuild on a link that is two thirds full took the median write from 3.7 to 6.9 ms. The followers' round trips cross that link's queue once, and a client's call two or three times.
The large rebuilds above never reached even the old rate for their size, so only its ceiling stays raised, from 64 to 128 MiB a second. [On the final code](runs/the-final-figures-of-release-7.md#events) **the median still rose from 4.5 to 6.6 ms,** so the gain may not have been the cause. A million plain sessions restarted in 3.2 s, and were rebuilt in 14.8.

## What a drain waits for
The row `drain` ran with the processors and the disk sampled beside it. The calm load writes 450 MB a second, with a p99 of 24 to 80 ms.

| the thirty voters that start | worst second's p99, ms | MB read within two seconds | ms a write, at worst |
|---|--:|--:|--:|
| as they were | 721; 279 | 950; 890 | 11.5; 6.7 |
| run only on idle processors | 393 | 870 | 6.2 |
| read nothing back | **111** | 5 | 0.6 |

So it is the disk, and not the processors. It serves the burst of reads at once, and is then slow for three seconds. That is why [giving way by each read's time](bugs/a-drain-stalls.md) did not help.

A kept file is read back in case it is a copy whose writeback has failed. Two things seemed to make that needless, and only the first [has stayed](bugs/a-voter-vouched-for-an-overwritten-log.md).

- **None of it was cached** before the scan, which has then read the device. That holds for a volume that has moved, after a reboot, and for most of a large log. A restart above read 820 MiB in place of 1,340.
- **It has the fingerprint that its writer left on shutting down.** That includes the inode's time of change, which no copy can have. After `kill -9` a cached log is still read back.
  The writer itself goes by size and modification time, so it would vouch for a file that `cp -p` had overwritten with its own bytes while it ran, just as it would go on trusting that file.

With fingerprints, one run's worst second was still 344 ms, and it had one of 393 before the drain began. So no gain has been shown.
Emptying the cache before the first scan would be simpler, but would throw away the only good bytes of a file whose writeback has failed. Reading back after the seat would acknowledge a log that may not be durable.

## What is left
- **Replay.** These logs had no snapshot, and by our estimate a create takes four times as long to replay as to load. The store's own work is four fifths of that, with no hot spot. We guessed that decompressing each entry twice mattered, but it is 5%.
  Earlier or more checkpoints would shorten it, but the carrier's disk has no room for them. A voter that has kept its log does now bound its compression by that log's size; it used to let the next log grow three times as long.
- **A rebuild writes its snapshot only after it has all of it,** and encodes it again. Writing the chunks as they come should save most of 5 s.
- The 1.3 s between a claim and the Raft node, seen only when the restart followed the kill at once, was [explained later](bugs/a-long-load-slowed-the-claims-after-it.md).
- The longest gaps of a rolling restart, 25 to 50 ms, were at no handover. Three of five came as voters claimed their slots or kept their logs. A resize was not looked into.
