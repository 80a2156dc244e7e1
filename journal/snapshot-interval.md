# How often to write a snapshot
<!-- topic: speed -->

A voter writes a snapshot so that it can drop its old log. These runs chose to write one when the log has grown to three times the snapshot. [A bound on the disk](#three-times-the-data-on-disk) has since replaced that, and [voters now take turns](checkpoint-turns.md).

At the peak of one machine the disk is the limit, and snapshots are a quarter of what it writes, so taking fewer looked like free bandwidth.
Eight groups at 450,000 a second on a 32-vCPU EPYC, one 20 s run each:

| the log grows to this many times the snapshot | 1 (or 64 MiB) | **3** | 8 | never |
|---|---|---|---|---|
| written, GB | 29.0 | 25.6 | 21.7 | 21.0 |
| write p99, ms | 21.1 | 15.4, 21.6 | 5,079 | 2,900 |

With few snapshots the first eight or ten seconds were the best of all, at 11 to 14 ms, and then the disk all but stopped. No file is
reused until a snapshot frees it, and this virtual disk takes only some 12 to 14 GB of fresh blocks at that speed. The footprint matters more than the bytes.
Fewer groups helped more than any setting: four held 450,000 at 11.6 ms on 5.6 cores, where eight took 8.4. [replies.md](replies.md) and [peak.md](peak.md) take this further.

## Three times the data on disk

With that rule a large voter's disk held 5.4 to 6.5 times its data: two snapshots, a log of up to 4.2, and what was written during a checkpoint. Two snapshots leave one share for the log. So now:

- A checkpoint is due after 128 MiB plus half the state, times 1.0 to 1.4 by slot. A group of the usual size hardly notices.
- It writes four bytes for each that is logged, not two, and rests less if it falls behind.
- The log waits once it has grown by 128 MiB plus three tenths of the state meanwhile.

That bounds the disk at three times the state plus about 350 MiB, where the state includes keys and remembered replies. With 976 MiB of values, [the runs](large-restarts.md#results) peaked at 2,880 and 2,899 MiB under steady load.
They reached 3,283 after a series of restarts, and 3,609 before a kept log was pruned ahead of its first checkpoint.

**The price** is calculated: a large group writes 2.4 to 3 bytes for each byte of log, where it wrote about 1.3. In return a restart replays a quarter as much.

With a million sessions and 16,000 writes a second, and all ten processes on one disk, no call failed. Write p99 was 13.5 ms over 55 s on a quiet host.
On a busy one, beside another fleet, it was **32.5 ms, and 53 in the worst ten seconds**. `939c3e24` had 12.5 there, but by its rule no snapshot was due in those 50 s.

A checkpoint then wrote in bursts between sleeps of 50 ms, which at this load are about 3 MB. It now looks every 5 ms whether the log has caught up. Alternately, for 50 s and four or five checkpoints each:

| write p99, ms (in the worst ten seconds) | | | |
|---|---|---|---|
| sleeps of 50 ms | 5,177; the processors waited 778 s for their host | 10.6 (11.1) | 11.3 (56.6); they waited 9 s |
| **of 5 ms** | 11.9 (13.0) | 10.0 (10.8) | 9.9 (10.8) |

Only the first run failed any call. So 15 ms holds on a quiet host, and **the earlier miss was most likely the host's.** The gain is barely above the noise, and the second build also [copies fewer records](sizing.md#what-a-voter-takes) and faults memory in ahead.

A lead: a snapshot in parts, each replaced by itself, would need no second copy. The log could then be twice the state, which would halve the extra writing.
