# Checkpoints take turns
<!-- topic: speed -->

**Chosen:** a voter writes a snapshot once in an interval of 128 MiB plus half its state before compression, or the matching work of replay, and each voter has its turn at another point of that interval.
By calculation the carrier's checkpoints then take 137 MB a second, for about 300. **The whole carrier was not run for this entry.**

## The problem

A checkpoint was due after 128 MiB plus half the *compressed* snapshot, times 1.0 to 1.4 by slot. At full size that was every 80 s. All groups grow alike, so each slot's eight voters began together, and [up to fifteen ran at once](where-the-time-goes.md), on a disk that sustains 500 MiB a second.

## The interval

The bound on the disk is three times the data *before* compression, so compression need not shorten the log. The estimate of how well a snapshot shrinks is gone, and with it the risk that values stop compressing.
What the compressed size had bounded by accident was the time to replay. The store now counts that work: 2,048 units and its size for each record that it stores, besides the work that it counted before. `replayPerByte`, which is 20, turns that into bytes of log.

One group of 400,000 JSON sessions at 50,000 commands a second had 900 units a command, 1,460 bytes of state a session, and snapshots of 0.30 of that. This table scales those to a voter of the carrier, which has 1.65 GB, and 31,000 replies a second.

| | interval | snapshots | replies | all 40 voters, MB a second |
|---|--:|--:|--:|--:|
| before, at 52 bytes of log a command | 83 s | 6.0 | 1.5 | 298 |
| by the whole state, at 52 bytes | 174 s | 2.8 | 1.5 | 173 |
| at 45 bytes or fewer, where the work decides | 200 s | 2.5 | 1.5 | 159 |
| and packed replies | 200 s | 2.5 | 0.9 | **137** |

**The cost is the restart.** The longest log is an interval and what is logged during a checkpoint: about 240 s of that load, for about 125 before. Once after a restart or a rebuild it can be 50 s more.

## Turns

| option | |
|---|---|
| a longer interval for each slot, as before | Turns drift through each other, and groups stay in step. The last slot also sets the bound on the disk and the restart |
| a shorter first interval for some voters | The interval grows as the store is loaded. By calculation, half of the voters end up in its first fifth |
| a restarted voter takes its place from its log's length | It keeps the spacing, but voters that have equal logs would stay in step for ever |
| **a count of intervals that follows only the entries** | chosen. Each voter starts it at another fraction: evenly by slot, and by the golden ratio among groups |

In that group, checkpoints began 28, 34, 23, 29, 28 and 27 s apart and took 16 to 24 s, so **one ran at a time, for three quarters of the time.** A group's snapshots are thus nearly a steady stream, however its turns lie among other groups'.
So the pace was left at four bytes for each that is logged. A wrong guess was that it needed a new rule.

Loading a store now writes checkpoints, about one and a half for each voter by calculation, while the state is still small. A voter that restarts alone gets a turn at an arbitrary point.

## Room

Spares keep a log at its greatest length for good. The carrier would then take 79 GB by calculation, and 62 without them, since staggered logs are on average little over half as long. But a sync [is cheaper](log-writes.md) over a spare.
So a large log gives up its spares only if its file system is nine tenths full. What that costs in latency at full size was not measured.

## Replies

With one checkpoint in a window of IDs, remembered replies were 38% of what it writes. From level 8 their numbers are differences. A segment of 65,536 took 1.90 to 2.01 MB in a real voter, for 3.15. Of the 30 bytes that are left, 26 are hashes.

## Looked at, and left

- **Taking a snapshot held the loop** for 0.1 to 0.5 ms while the store was loading, and 1.5 to 9 ms later, on a crowded machine. It copies a few hundred KB of pointers, so we suspect fresh memory or a wait for a core. At once in 200 s that is a few in 100,000 of a leader's time.
- **A witness's checkpoint** took 0.3 to 0.7 ms on a file system in memory, and its voters take turns too. Each overwrites a log of 128 MiB. A shorter one might suit a host's cache, but the one trial of that changed other things too, and none was made here.
