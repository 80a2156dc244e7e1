# Large values, and the pace of checkpoints
<!-- topic: speed -->

Times are in milliseconds. A *checkpoint* is the snapshot that a voter writes so that it can drop its old log.

[Runs](runs/scale-faults.md) with 4 KiB values had a p99 of 46 and 59 ms. **That was not reproduced.** On another set of 21 two-core machines the same storage code gave 14.7 to 18.6, so most of the difference is the machines', and no change here explains it.
Each suspect was then tried alone:

| | what was seen |
|---|---|
| zeros ahead of the log, on and off every 5 s (48a6ca2, removed in 66c268b) | The same p99, of about 17. Without zeros a machine wrote 39 MB a second, not 51, but made a sixth more requests of its disk and used more CPU. They stay |
| the disk altogether: data in memory | p99 about 14 in most seconds, so the disk is worth 2 or 3 ms |
| fresh files | Once every voter was reusing its files, after two minutes, the p99 was 14 too. Short runs of a new fleet see the worse time |
| checkpoints | Each took 3 or 4 s, and those seconds had a p99 of 20 to 25, as all groups began together |

So a checkpoint is now written at only twice the rate at which the log grows, but at 5 MB a second or more, and at the old pace if the log stands still (f77e46e). In turn, over 125 s with one checkpoint on each voter:

| | at the old pace | spread out |
|---|---|---|
| p99 | 16.2, 15.2, 14.7 | 16.8, 15.1, 14.3 |
| p99.9 | 37, 31, 27 | 34, 30, 23 |
| the worst 5 s of the checkpoints: the median second's p99 | 23, 17, 19 | 19, 17, 16 |

The evidence is weak: the peaks are lower, and the whole run's p99 is the same. It costs up to half a snapshot more log on disk, and keeps old copies of changed sessions in memory for longer.

The run with data in memory has no valid final check. The script stopped its voters and formed a new fleet in their place while the sessions were being read back, so most of them were reported lost.

## The bad seconds were the network's
Single seconds still had a p99 of 30 to 160 ms, with data in memory too. A real-time thread on every processor, and a loop of small syncs, saw no stall in any of the five such seconds that they watched.
The groups' longest gaps, of 50 to 165 ms, gave it away. They came at the same time by the clock, every two minutes, in fleets that had been started afresh: one group's at 29 s past each odd minute, in five fleets.
Groups stalled together in small sets, or all those of one client at once. So each of these machines seems to lose its network for a moment every 120 s. A figure for p99.9 or the longest call on them includes that.
