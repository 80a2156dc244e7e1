# What each of the five copies pays for a command
<!-- topic: speed -->

**Chosen:** a follower acknowledges before it applies, and applies a few rounds together. A busy voter has its pages merged into huge ones. The index of hash tags has one item for 64 rows.

## The problem

`carrier` leaves the servers about 15 µs a command, and they took 21 to 24. Half of that was in the four followers.
*Crowded* figures are from five cores of a 32-core AMD EPYC virtual machine whose load average was about 100. So each compares two builds that ran side by side, under one generator.

With 600,000 JSON sessions and 60,000 commands a second, a follower took 2.8 µs a command:

| | share | the roofline, µs a command |
|---|--:|---|
| applying | 42% | 0.2, [if every miss overlapped](large-stores.md), and 0.1 to expand |
| writing and syncing the log | 19% | three requests to the device for each round: 0.4 at 250 rounds a second, and a tenth of that for a follower that gets batches |
| receiving, decrypting and checking | 12% | 58 bytes a command, so 0.1 |
| waking, acknowledging, Raft and Go's runtime | 27% | a wake-up and two packets for each round: 0.15 |

No function had over 7%. Applying took twice as long as in `BenchmarkCarrier`, because a process that wakes among sixty finds every cache cold, and that of addresses too.

## Each change alone

| change | crowded |
|---|---|
| a follower applies up to 32 KiB of entries, or 16 ms, together and after its acknowledgement | applying took 15% less. It also leaves the path of each commit, where it was 0.3 ms |
| one item for each 64 rows of a hash tag | the tree fell from 14% of applying to 7%, in two separate runs. Keys that each have a tag of their own gain nothing |
| the program's code in huge pages | all five voters took 3 and 4% less |
| the heap in huge pages too | 10 and 11% less in all, the leader included |

The rows for huge pages are merges made by hand. With the voter's own merging and the new index, five voters took 8 to 10% less than with neither.
Merging itself takes about 2% of a follower for as long as its heap grows, and far more while sessions are loaded, mostly in waiting for the host's memory.

**The backlog** holds only ordinary entries of the present term, so no roster is ever out of date for it. A change of leader, a heartbeat or a readiness check ends it at once.
A new leader has at most 64 KiB more to apply, and its log time may begin later by the backlog's age. Followers that get every tenth round together apply in two thirds of the time, so longer batches would gain a little more.

**Huge pages** had been [left out of the heap](large-stores.md), since the loop would be the first to touch each.

| option | |
|---|---|
| move indexes and cells to the slabs' pool | It needs shards of one size, and leaves out the code, the buffers and the tree. Not built |
| `MADV_HUGEPAGE` on the heap | The loop would wait 5 to 10 ms for each fresh page that the host must supply, and the kernel's own sweep merges under 2 MB a second |
| **`MADV_COLLAPSE` on what is already full, in the background** | chosen. `PAGEMAP_SCAN` finds those pages in one call |

A thread that touched a page during its merge waited 0.7 to 1.5 ms, and 5.6 at most. That happens once for each 2 MiB that the heap grows.
A merge into a page that was fresh from the host took 5 to 12 ms, and 1.2 to 8 after that page had been touched and freed first.

## Nine million sessions are still slower than a few

Two runs had eight groups of 1,125,000 sessions, on 32-core virtual machines that ran nothing else. Loading took 126 and 129 s. **Both built a queue of seconds, at 650,000 and at 620,000 commands a second,** and in the first 4.4 million calls failed. That one checked every answer, and none was wrong.
The second turned [one thing off at a time](patches/full-size-trials.diff), for 6 s each, while its host stole 0.5 to 2.6 cores:

| | checkpoints under way | answered a second | the device's MB a second | its writes, ms | its flushes, ms | idle cores |
|---|--:|--:|--:|--:|--:|--:|
| as built | 0 | 620,000 | 618 | 0.5 | 0.3 | 7 |
| as built, with a p50/p99 of 22/64 ms | 8 | 619,000 | 600 | 0.6 | 0.3 | 7 |
| as built | 16 | 618,000 | 896 | 0.8 | 0.4 | 6 |
| as built | 8 | 576,000 | 508 | **4.9** | **3.1** | 9 |
| no zeros ahead, four times | 0 to 8 | 595,000 to 620,000 | 419 to 659 | 0.6 to 2.0 | 0.4 to 0.9 | 6 to 8 |
| checkpoints paused | | 575,000 | 432 | 1.9 | 0.6 | 8 |
| checkpoints in steps of 1 MiB | 8 | 581,000 | 487 | **6.1** | **2.7** | 9 |
| no merging | 14 | 577,000 | 498 | **6.4** | **4.2** | 10 |
| no merging and no zeros | 16 | 572,000 | 424 | **6.7** | **3.9** | 11 |

**The device has spells in which it is ten times slower,** with fewer bytes and fewer requests than it takes easily at other times. The queue grows in those, and the machine has no spare CPU to work it off. No option ended them, though with one window for most, a smaller effect would not show.
We guess at the host, which must find room for each block that is written for the first time, and has other tenants. That is not shown. The spells were worst while checkpoints ran, and milder ones came while loading.
Of the servers' 15 to 16.5 cores, the store had 4.2, the log 1.4, checkpoints 1.1 to 2.5, fresh huge pages 0.8 and the collector 0.3.

Alone on five crowded cores, one group of a million sessions held 80,000 a second through its checkpoints, with a p99 of 15 to 26 ms in each ten seconds.
The [sweeper](sweeper.md) does not start in such a run. By calculation it would after four minutes, and would add a third to the commands.

## Restarts and rebuilds

Each is one run of `measure large restart rebuild`, with a million JSON sessions and 20 s of load. **Both times still miss.**

| | restart | rebuild | most memory, as a multiple of the data |
|---|--:|--:|--:|
| the aim | 4 s | 10 s | 1.5 |
| an idle machine | 5.8 | 13.4 | 1.2 |
| another, beside a second fleet, and with [twice the limit on catching up](patches/a-quicker-catch-up.diff) | 6.5 | 15.6 | 1.2 |

That patch showed no gain, so it was left out. [The earlier 7.5 and 17.8 s](compression.md#a-restart) followed 50 s of load, so they cannot be compared.
On crowded cores, four fifths of a restart was one core replaying the log, and four fifths of a rebuild was the transfer, at its limited rate.

That log had no snapshot. A voter learns how well its sessions compress only from a snapshot that it writes, so its first comes two to three times as late as the rest, and so does the first after a restart.
Bounding that estimate by the log's own size should bring a restart to about 4.5 s. It would also give the carrier half as many snapshots again in its two minutes, and was not built.

## Forty-five million sessions of 4 KiB

At 3 GiB a group, that is 67 groups of 672,000. At five times the carrier's rate each has 63,000 commands a second. One such group ran for 30 s with JSON values, beside the second fleet above.
Writes took 7.4/16.9 ms and creates 13.8/28.5. No call failed, and no answer was wrong. Its five voters and their witness took 2.8 cores, or 45 µs a command, and each voter 3,225 MiB at most.
So by calculation the fleet's 335 voters need about 1.1 TB of memory and 190 cores. We did not record whether a checkpoint fell in that run. At that rate `init` would choose 144 groups, for the bytes written.

## What was not done

- **The inode's write** is a third of a sync here, and is only for its modification time. No interface lets a program leave that out and stay durable on every file system.
- **Patching a record in place** would need the leader to send the hash of each write's arguments. A diff's steps touch most of a record's lines anyway, and all the copies together are 3% of a follower.
- **Keeping the outline** from the check to the apply would save 1.5%, and reading it back cold would cost about that.
- **Values packed in memory** would add a quarter of a microsecond to every read, to save misses that are 3% of a follower.
- **A snapshot** of a million sessions takes 2.7 s: 34% in MinLZ, 29% in Huffman codes and 25% in the kernel. By calculation that is 2 µs a command for five copies.
  Fewer would need a longer log, and so more disk and slower restarts. Without the codes the carrier does not fit its disk.
- **More prefetching** only moved the waits. [A patch](patches/postponed-statistics.diff) put off the counters of hash slots, and fetched deadlines and more of a reply's slots. Applying took 867 samples of `perf` with it, and 860 without.
- **Shorter chunks** make a snapshot no quicker: 1.4 µs a session at 32 KiB, and 1.1 at 256.
