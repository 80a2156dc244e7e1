# Fewer bytes at full size
<!-- topic: speed -->

**Chosen:** a large log whose mean record fills a block gets no zeros ahead. At 850,000 commands a second the device then took 532 MB a second, for 726. **It does not end the disk's slow spells.**

## The problem

[The carrier](where-the-time-goes.md) wrote 726 MB a second before any checkpoint, where five copies of its log are 245. A log has no spares until its first checkpoint, and its records of 15 KB were small enough to get [zeros ahead](log-writes.md), so each byte was written twice.
The mean decides, and not each record, because one small record would put zeros under the next thirty large ones. A small log keeps its zeros, since they cost it 128 MiB at most. So does a light one, for which they save a journal's commit in each sync.

## The trial

[A patch](patches/full-size-windows.diff) for 20feab46 changed one thing in each window of 6 s, on one fleet of twelve groups and nine million sessions, at 780,000 commands a second.
**The host stole 1 to 7 cores, so every window built a queue of seconds, and their times give no verdict.** The counts of bytes stand. All windows but one had no zeros in any large log.

| MB a second | the device took | data voters wrote | witnesses wrote | slow spells |
|---|--:|--:|--:|---|
| with zeros, in an earlier run at 850,000 | 726 | | | 3 s of 25, as checkpoints began |
| **without** | 413, 432 | 196, 205 | 314, 326 | none in 20 s |
| and notes without tails | 219 | 192 | 43 | none |
| without zeros, and 12 to 24 checkpoints under way | 347 to 662 | 247 to 588 | 147 to 334 | in seven windows of ten |
| and notes without tails | 328 | | | throughout |

The roles' figures are pages dirtied, which add up to a little more than the device takes.

- **Witnesses write more than the voters that they vouch for,** since each of five stores every tail, in many small syncs. But they overwrite the same 130 MB every few seconds.
- **The spells follow the blocks that have not been written lately,** and not all bytes. They came at 328 MB a second of logs and checkpoints, and not at 430 of which half were the witnesses'. [A test of the bare device](where-the-time-goes.md#what-stands-in-the-way) has the same spells. We infer a cache in the host.

## What gained nothing that we could see

In none of these windows did the queue go away, or the idle cores fall below 4.8:

| trial | |
|---|---|
| rounds every 6 or 10 ms, of up to 1,024 operations | 12% fewer writes for the device at 6 ms |
| leaders and witnesses at `nice -6`, with the client or without | leaders' waiting threads fell from 23 to 19, and followers' rose from 18 to 27 |
| delayed followers under `SCHED_IDLE`; no `SCHED_BATCH` | both fell in a slow spell |
| ten cores for the client; and nine for the followers too | |
| a checkpoint hurries only once the log is 96 MiB ahead, and not 16 | on in every window. Twice as many were under way at once, and spells came all the same |

## Not built

Checkpoints are over half of the fresh bytes: by calculation 235 MB a second, beside 205 of log. One that waited for a log of its own size, and not half, would take 155, and 0.6 fewer cores. A restart would replay 1.6 times as much, and restarts already miss their aim.
