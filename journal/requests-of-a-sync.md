# The requests of a sync
<!-- topic: speed -->

**Chosen:** a fresh segment of a large log is allocated in one piece, so a sync is three requests to the disk, and not 3.4. That shortens a sync, but a write by less than the noise. A scrub does not read ahead, and voters scrub at different times.
**The carrier still misses 15 ms at 400,000 commands a second.** Three is the least that `fdatasync` makes on this file system, and even with no syncs the write p99 was 14 to 19.

## The problem

At that rate eight groups made 8,200 syncs and 28,000 device writes a second. A sync took 1.9 ms, where one group's alone takes 0.8, and a dozen cores were idle.

## Method

[A patch](patches/requests-of-a-sync-trials.diff) for edca2a1c has switches that change while a fleet runs, and traces syncs with `perf`:

    tools/measure/trials.sh c,C,z,U=1 "400 1.5 3 - A=1;400 1.5 1 G=1 G=2,A=1"

The fleet is the carrier's with 50,000 sessions a group. Those switches make its logs behave as large ones do before their first checkpoint: fresh blocks, no zeros ahead, and no page cache.
It ran on virtual machines of 32 AMD EPYC cores, with ext4 **without a journal** on one virtio disk, which has one queue and no FUA. Times are in ms, and writes are p50/p99. **The whole carrier was not timed with these changes.**

## What a sync asks for

Each column is a trace of one second. Data and witness voters are counted together, and a witness mostly overwrites its spares. The host stole under 0.2 cores during these.

| for the mean sync | fresh blocks | allocated in one piece | written before, as a spare is |
|---|--:|--:|--:|
| writes of data | 1 | 1 | 1 |
| of the inode and the list of extents | 1.43, 1.24 | 0.92 | 0.97 |
| flushes | 1 | 1 | 1 |
| times that it sleeps | 3.8, 3.5 | 3.4 | 3.0 |
| ms waiting for the data | 0.13, 0.10 | 0.17 | 0.12 |
| for the inode, or for another voter that shares its block | 0.23, 0.16 | 0.24 | 0.11 |
| for the flush, and the one before it | 0.25, 0.20 | 0.39 | 0.26 |
| woken, and waiting for a core | 0.47, 0.38 | 0.51 | 0.47 |
| running | 0.11, 0.11 | 0.10 | 0.10 |
| syncs a second | 7,300; 4,100 | 9,200 | 8,200 |

- **The requests are made one after another,** and the kernel's counters take an empty flush for a write. No request is split, so huge pages or aligned buffers could gain nothing. The marker goes with the next record, and the stamp is a witness's alone, once a second.
- **The 0.4 was the list of extents.** Forty logs that grow at once get their blocks in many pieces. An inode has room for four, and a longer list has a block of its own, which each sync must write as well.
- Fresh blocks also wake a kernel thread, to mark them as written. That is no request.
- **The device is busy for 80 to 94% of the time** at 7,000 syncs a second or more, and takes 0.12 to 0.25 for a request of any kind. So requests count for more than their bytes here.
- **The slowest 3% of syncs wait for a core,** for 2.2 to 3.0 ms, while a dozen are idle. These machines have `sched_vcpu_pack` set to 15.
- A data round is 3.2 syncs: three for its quorum, and the two delayed followers' share. Witnesses add 1.0 to 1.5. So no sync is left to save, except by fewer rounds.

The inode is written only because there is no journal. On a loop device, one group made so many requests for a sync:

| ext4 | fresh blocks | over zeros |
|---|--:|--:|
| without a journal | 3.4 | 2.7 |
| the same, with `lazytime` | 3.2 | 2.5 |
| with a journal, whose commits the voters share | 2.2 | 2.1 |

## Allocating a segment

`fallocate` with `FALLOC_FL_KEEP_SIZE` changes nothing that a reader can see, so the format and every check are as they were. It costs a large log at most 16 MiB of room, and is left out on a disk that is nine tenths full.
That was tried only on ext4. On XFS it at first [tripled the log's room](bugs/segments-took-three-times-their-size-on-xfs.md).
[An earlier trial](log-writes.md) had found the same counts, and dismissed them, since it had zeros ahead to compare with. Large logs [later lost those](fewer-bytes-at-full-size.md).

At 400,000 it saves a tenth of the requests, and 0.2 ms of a sync, which hardly shows in a write: see [below](#what-lost). At 800,000, with no core stolen:

| windows, in turn | before | allocated |
|---|---|---|
| 2 s | 18.4/95, 16.1/42, 16.6/61, 16.3/33 | 13.9/31, 13.5/24, 14.8/31, 13.2/25 |
| a sync, and device writes a second | 1.8; 22,000 | 1.2; 21,000, for 14% more syncs |
| 5 s, on another machine | 17.8/41, 15.4/37, 17.5/40 | 15.7/41, 16.5/52, 22/61 |
| a sync, and device writes a second | 1.8; 25,000 | 1.5; 21,000 |

**So the saving in requests and in a sync's time repeats, but the gain in a write's time did not.** It is kept for the first, since it is one call for each segment.
The very first window also had the witnesses' first, fresh segments.

As a check, a file was allocated and appended to, and its loop device copied after the last sync. After `e2fsck` the copy had every byte, with a journal and without.

## The scrub

Each voter rereads 4 MiB of its log every 4 s. A large log is not cached, and the kernel read ahead in requests of up to 2.4 MB. Voters that had started together all did so within a tenth of a second.
Now each asks for 64 KiB at a time, at a moment of its own. Windows of 4 s at 400,000, in turn, with 0.02 cores stolen:

| | write p99 | p50 |
|---|---|---|
| before | 55, 20, 18, 25 | 9.5 to 10.4 |
| **now** | 19, 17, 19, 19 | 9.4 to 10.1 |
| no scrub | 20, 17, 19, 18 | 9.3 to 10.1 |

The two changes were not timed apart. On a machine that lost five cores to its host, the p99 was 138 and 84 before, and 35 and 55 after. The host probably had these logs in its own cache, which it would not at full size.

## What lost

Windows of 1.3 s at 400,000, six of each, in turn. The host stole 0.2 to 1.2 cores, mostly in the first two turns, so the table gives the last four.

| | write p50 | a sync | device writes a second | why it was left |
|---|---|--:|--:|---|
| as it was | 11.7, 11.3, 10.1, 10.6 | 1.6 | 27,000 | |
| **allocated** | 10.8, 11.2, 10.0, 10.8 | 1.4 | 24,000 | |
| written before | 11.9, 10.5, 9.9, 10.4 | 1.0 | 23,000 | A log has that after its first checkpoint. Zeros ahead bring it sooner, for 25% more bytes, and gained nothing |
| allocated, and direct writes | 11.7, 11.1, 11.0, 9.6 | 1.1 | 26,000 | It is only a bound, with no marker and no reading back. At 800,000 it gained 0.6 |
| and no inode: `sync_file_range` and a bare flush | 10.6, 9.8, 11.4, 9.8 | 0.9 | 18,000 | It is not durable on fresh blocks, nor promised on any |
| a log that never begins a new segment | 11.1, 11.1, 12.2, 12.0 | 1.4 | 25,000 | That takes three syncs, and 3 to 6 ms, but only once in 16 MiB |
| no spare follower in a witness | 11.3, 10.8, 10.8, 10.9 | 1.4 | 23,000 | no gain |
| a witness's rounds always overlap | 10.8, 11.4, 11.3, 10.7 | 1.5 | 26,000 | no gain |
| a round waits for no earlier one's syncs | 12.7, 12.0, 10.7, 10.2 | 1.4 | 26,000 | no gain |
| rounds every 6 ms | 10.9, 10.5, 10.4, 10.3 | 1.1 | 22,000 | no gain in six more windows |

A thread that has a short time slice while it syncs waited half as long for a core, but longer for the device. With that, or with real-time priority, the median was 11.5 to 12.9 against 11.7, in the calm windows of a restless host.
With each voter's inodes in a block of their own, a sync wrote 1.69 such blocks in place of 1.43, since voters that share one often write it for each other. The host was too busy to time that.

A leader that syncs on another thread, always or only while an earlier round is unanswered, seemed to gain 0.7 at 400,000. In a second sitting the latter had 10.0 to 11.1 against 10.0 to 10.9. Delayed batches of 64 KiB gained nothing certain at 800,000.

**A lead: hedge later.** At 800,000 one round in twenty-five is overdue, goes to all four followers, and has them ranked again. With a least delay of 20 ms in place of 6, the median was lower in 11 of 12 pairs of windows: 16.9 against 20.4 in the middle.
But together with the leader's sync on another thread it was 20 again, and at 400,000 it changed nothing. A stalled follower would also delay a round by that much. So it was left. We did not find whether the extra syncs or the ranking do the harm.

**The first guess was wrong:** that the disk's queue is most of the median. With no syncs at all, which is unsafe, writes took 7.4/15 on a calm host, against about 9.7/18.5.

One window ended with no group serving, and its keys could not be read back. That was the patch's own fault: going from direct writes back to buffered ones wrote zeros over records. `"0.2 1 1 A=2,d A=2"` shows it at once, and the voters then report their logs as damaged.

## What stands in the way

On a calm host at 400,000, with both changes, the median write takes 9.7 ms:

| | as it is | with no syncs |
|---|--:|--:|
| outside the leader: generator, client and network | 3.6 | 3.5 |
| in the leader, waiting for a round | 0.7 | 0.0 |
| the round, until its commit | 2.5 | 1.2 |
| then until its receipt, with applying | 1.4 | 0.7 |
| reading, replying and the rest, by subtraction | 1.5 | 2.0 |

The time outside the leader includes what a call waits in its socket, since a leader reads only when a round is near. A commit waits for the slowest of three syncs, whose median is 1.1.
Syncs are 2.3 ms of the median. The only way that we found to take more of that out is to leave the inode unwritten, which a file system with a journal does by itself.
