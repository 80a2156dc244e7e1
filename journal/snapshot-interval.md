# How often to write a snapshot
<!-- topic: speed -->

A voter writes a snapshot so that it can drop its old log. These runs chose to write one when the log has grown to three times the snapshot.

At the peak of one machine the disk is the limit, and snapshots are a quarter of what it writes, so taking fewer looked like free bandwidth.
Eight groups at 450,000 a second on a 32-vCPU EPYC, one 20 s run each:

| the log grows to this many times the snapshot | 1 (or 64 MiB) | **3** | 8 | never |
|---|---|---|---|---|
| written, GB | 29.0 | 25.6 | 21.7 | 21.0 |
| write p99, ms | 21.1 | 15.4, 21.6 | 5,079 | 2,900 |

With few snapshots the first eight or ten seconds were the best of all, at 11 to 14 ms, and then the disk all but stopped. No file is
reused until a snapshot frees it, and this virtual disk takes only some 12 to 14 GB of fresh blocks at that speed. The footprint matters more than the bytes.
Fewer groups helped more than any setting: four held 450,000 at 11.6 ms on 5.6 cores, where eight took 8.4. [replies.md](replies.md) and [peak.md](peak.md) take this further.
