# How the log reaches the disk
<!-- topic: a voter -->

**Chosen:** ordinary buffered writes and `fdatasync`, into blocks that have been written before: needless files
of the voter's own if it has any, and otherwise zeros written a little ahead of small records.
With eight groups at 650,000 operations a second, write p99 fell from 111-128 ms to 21-34 ms. That still misses 15 ms.

Unless said otherwise, figures are from an otherwise idle 32-vCPU AMD EPYC virtual machine, Linux with ext4 on a virtio
disk, **without a journal** and mounted with `discard`. Three runs each; all three are given, or their range.

## The problem

The first version appended to files. Two loads strain that in different ways. A fleet of small groups makes many small
syncs, and each also has to record that its file has grown. A few busy groups make few, large ones, and the whole
target is about 1.2 GB a second over five copies.

## Ways of writing, alone

`tools/syncbench` ran many logs with no store around them. It has been deleted: its last change is `992aea2`, and the commands below
work in a checkout of `47451f2`. Its "reuse" overwrites one file for ever: the most that
reuse could give.

100 logs, 200 records of 3,000 bytes a second each; then as fast as they go
(`go run ./tools/syncbench -segment 4000000 -ways ...`, and with `-rate 0`):

| way | p50, ms | p99, ms | CPU a sync, µs | requests a sync | most syncs a second |
|---|---|---|---|---|---|
| append | 1.7-5.7 | 6.4-12.8 | 151-181 | 3.3-3.5 | 22,900-23,200 |
| append, `O_DSYNC` | 2.6-4.8 | 6.9-9.9 | 145-148 | 3.3-3.5 | |
| `fallocate` | 1.6-3.3 | 7.0-7.4 | 137-145 | 2.8-2.9 | |
| zeros 256 KiB ahead | 0.9-1.4 | 4.6-6.1 | 126-134 | 2.8-2.9 | 31,600-34,800 |
| zeros ahead, direct | 0.8-1.2 | 3.5-6.5 | 120-128 | 2.8-2.9 | 34,500-40,300 |
| reuse | 0.7-0.8 | 1.6-1.8 | 105-125 | 2.8-2.9 | 33,600-37,200 |
| reuse, direct | 0.7 | 1.4-2.0 | 113-119 | 2.8-2.9 | |

In one run of three, appending did not keep up (16,600 of 20,000).

40 logs, 250 records of 120,000 bytes a second each, so 10,000 syncs are wanted (`-writers 40 -rate 250 -bytes 120000`):

| way | syncs a second | p99, ms | CPU a sync, µs | p99 at half the load |
|---|---|---|---|---|
| append | 6,600-8,500 | 11.0-15.9 | 234-277 | 7.0-7.6 |
| append, never removing a file | 7,200-9,800 | 6.2-14.4 | 282-704 | 1.3-1.7 |
| zeros ahead | 6,200-6,800 | 13.3-15.0 | 307-338 | |
| append, direct | 7,800-8,800 | 11.1-13.0 | 161-183 | 6.0-7.5 |
| reuse | 9,990 | 1.9-3.8 | 140-164 | 0.9-1.7 |
| reuse, direct | 9,990 | 2.2-4.9 | 124-146 | |

Most deployments have a journal, so 20 small logs were also run on ext4 with one, on a loop device. The median sync took
2.1-2.5 ms appending, 2.0-2.5 ms after `fallocate`, and 0.4-0.5 ms over zeros (direct: 0.4-0.6).

The wrong guess was that the choice lay between buffered and direct writes. What matters far more is whether the blocks
are **fresh**. No way of writing fresh blocks kept up with the target, and at half of it nearly all of the tail came from
*removing* old segments. `fallocate` does little, since the first write to each block still changes the file's extents.

## In the store

All four ways are in f5cd786, chosen by `MUSTER_LOG_WRITES`; 4badaf7 removed the switch and direct writes.

    go run ./tools/measure --fleet 20 --env MUSTER_LOG_WRITES=ahead ladder 42500 --duration 6s --sessions 5000
    go run ./tools/measure --fleet 8 --env MUSTER_LOG_WRITES=reuse ladder 450000 650000 --duration 9s

| load | way | write p99, ms | voters' cores |
|---|---|---|---|
| 20 groups, 2,125 a second each | append | 20.4, 14.7, 15.2 | 9.4, 8.2, 7.9 |
| | zeros ahead | 23.6, 13.2, 7.7 | 8.4, 7.2, 6.3 |
| | direct, unchecked | 8.4, 9.7, 7.7 | 6.5, 6.6, 6.2 |
| 8 groups, 450,000 a second | append | 58, 74, 62 | 11.3, 8.5, 8.2 |
| | direct, unchecked | 74, 104, 52 | 8.7, 8.4, 7.5 |
| | reuse and zeros ahead | 20, 16, 21 | 8.0, 6.9, 7.2 |
| 8 groups, 650,000 a second | append | 128, 111, 120 | 13.1, 10.8, 10.3 |
| | direct, unchecked | 134, 124, 260 | 11.0, 10.1, 9.9 |
| | reuse and zeros ahead | 34, 26, 21 | 11.3, 9.0, 8.9 |

No answer was wrong and no operation failed. In the first run of each row the host was visibly short of CPU. The runs are
short, and the ways always ran in the order shown. The 20-group runs end before any file can be reused, and the 450,000
step includes the fresh files that come before the first snapshot.

**Direct writes lost, though they won two of the three small runs.** Zeros ahead mean that a recent backup copied over the
open segment leaves its size unchanged, so the size no longer gives that away. Instead each sync reads back the markers of its
own record and the one before. From the page cache that is two small copies; with direct writes it is two more trips to
the disk, on top of three. It does not even work: a direct write rewrites the block that it shares with the record before,
marker and all, and the overwrite test failed. "Unchecked" above skips the check, and so is only an upper bound.

**Zeros only for small records.** Above 16 KiB a record just grows the file, since writing a busy log twice was the worst
way of all. The 16 KiB is an estimate, not a tuned figure. A young file gets no more zeros than it has records, so idle voters stay small.

**Not built:** `io_uring` and AIO. They would save one wake-up between threads, and the server saves that already by
syncing on its loop. `O_DSYNC` saved a system call and nothing that could be measured.

## Reuse, which the design had forbidden

Files were never to be reused, because a hard-linked copy shares them. The narrower rule that keeps that guarantee:

- Only a file of this process's own, which a durable snapshot has made needless.
- It is first renamed to a name that readers ignore, and taken only if its link count is 1 at the moment of reuse. A link
  made later has the ignored name.
- Its old bytes have another salt, so they cannot pass for records. The salts were there already, for another reason.
- A reader that has had the file open all along could take the new bytes for a torn tail, and report a shorter log. So after
  a segment's last record it reads the preamble again, which reuse overwrites first.

The simulator reuses files in every run, hard links among its faults; 6,000 seeds passed at 4badaf7. Of seven new rules broken
by hand, four survived the tests as they then were, and each now has a test of its own.

What it costs:

- A busy voter's directory stays near its peak, two snapshots and one checkpoint's worth of log, instead of rising and falling.
- A plain `cp` of a *running* voter that stalls at the end of the log can copy a gap and then a later record. That copy is
  damaged, and says so; with appended files it would have been a clean prefix. One that stalls across a reuse is an older log, or damaged.
- If memory is short and a spare has left the page cache, a small record needs its block read first. This was not measured.

## Removing files

Writing snapshots in small steps left a neighbour's worst append at 38-49 ms ([storage.md](storage.md)). The cause was removing
the snapshot before: the device discards 512 MiB while everyone waits. On the shared Xeon of that page, a one-off script measured
the worst append beside the removal of such a file, twice:

| freed | at once | 64 MiB at a time | 16 MiB | 4 MiB | 1 MiB |
|---|---|---|---|---|---|
| worst append, ms | 22, 59 | 15, 14 | 6.2, 5.2 | 5.5, 5.6 | 9.6, 5.7 |

Shrinking a file by steps had been ruled out, because of hard links again. But it can be unlinked first and shrunk through an
open handle if its link count is then 0, which can never rise. Only snapshots are treated so, 16 MiB at a time: a reader notices
a short snapshot, but could take a short segment for a short log. With that (f5cd786, before reuse was the default), the worst
append in the same benchmark was 8.0, 8.2 and 12.2 ms, on the EPYC. Reuse has since made such removals rare.

## Fewer requests for a sync, again

A sync is three requests on this disk: the data, the inode and a flush. The inode is written only for its modification time, and only because this file system has no journal.
`sync_file_range` and a bare flush would leave it out. That is durable only if the blocks are written, unshared extents of a file system that overwrites in place, and no interface promises that they stay so. **So it was not taken.**

With [compressed](compression.md) entries, a busy log's records are small enough to get zeros ahead. Without those, `half --values json` had medians of 11.6, 10.1 and 10.0 ms, against 10.4, 9.2 and 9.8. So they stay, [except in a large log](fewer-bytes-at-full-size.md).
A lead: fill the next segment with zeros in the background, so that no append does.
