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
| one item for each 64 rows of a hash tag | the tree fell from 14% of applying to 7%. Keys that each have a tag of their own gain nothing |
| the program's code in huge pages | all five voters took 3 and 4% less |
| the heap in huge pages too | 10 and 11% less in all, the leader included |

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

## What was not done

- **The inode's write** is a third of a sync here, and is only for its modification time. No interface lets a program leave that out and stay durable on every file system.
- **Patching a record in place** would need the leader to send the hash of each write's arguments. A diff's steps touch most of a record's lines anyway, and all the copies together are 3% of a follower.
- **Keeping the outline** from the check to the apply would save 1.5%, and reading it back cold would cost about that.
- **Values packed in memory** would add a quarter of a microsecond to every read, to save misses that are 3% of a follower.
- **A snapshot** of a million sessions takes 2.7 s: 34% in MinLZ, 29% in Huffman codes and 25% in the kernel. By calculation that is 2 µs a command for five copies.
  Fewer would need a longer log, and so more disk and slower restarts. Without the codes the carrier does not fit its disk.
