# Where the time goes
<!-- topic: speed -->

**The carrier does not hold at full size on one machine.** Its requests wait for a core, and once checkpoints begin, for a disk that takes only 380 MB a second of fresh blocks. No answer was wrong.
[Release 7's table](#after-the-changes) is last, and [a later page](the-carrier-through-its-checkpoints.md) has release 8's.

    tools/measure/targets.sh carrier --account 600000,850000 --duration 25s --timeline

That loads nine million sessions, offers each rate, and reads every key back. Each second it reads the kernel's counters for the cores, the threads and the disk, and each voter's status. `perf` samples every core.

## Before the changes

These are single runs of 44bc7cb0 on a virtual machine with 32 AMD EPYC cores that ran nothing else. A "machine" is a group or a voter, since all share that one. The host stole 0.1 cores with twelve groups.
Eight groups ran first, on memory that the host had yet to supply, and it stole 5.3 cores while they loaded and 0.7 at the full rate.

| phase | groups | took | the limit | half, 90%, last | cores: computing, sending, disk, other, idle | threads waiting for a core | why the last were last |
|---|--:|---|---|---|---|--:|---|
| forming | 12 | 1.4 s | 0.02 s | 1.4, 1.4, 1.4 s | | | all wait for one roll call |
| loading | 12 | 86 s | 27 s | 83, 83, 83 s | 12.6, 2.3, 1.7, 2.5, 10.8 | 19 | no tail: each create needs several groups |
| | 8 | 133 s | | 125, 125, 125 s | 9.7, 1.9, 1.8, 5.5, 10.4 | 22 | likewise |
| 850,000 a second, before checkpoints | 12 | 849,000 answered, and 5,471 failed. Writes 52/549 ms | 1.4 million, and 3.3 ms | write p99 442, 655, 1,114 ms | 17.1, 4.6, 2.0, 2.1, 5.0 | 48 | a slow disk for 3 s, after which one leader got too little of a core to catch up |
| 850,000, with checkpoints | 8 | 714,000, and 2.7 million failed. Writes 3,031/5,112 ms | | 5 s in all | 14.0, 3.3, 1.5, 4.9, 6.6 | 42 | all fell behind |
| 600,000 | 8 | all answered. Writes 20/61 ms | | 61, 66, 66 ms | 13.4, 4.0, 2.0, 2.5, 8.8 | 20 | a slow disk for 4 s |
| a checkpoint, at 850,000 | 8 | 29 s | 3 s | 29, 31, 31 s | 1.9 for a dozen | | each is paced by its log's growth |
| reading back | 12 | 9 s | 0.8 s | 9.1, 9.1, 9.1 s | 10.0, 4.1, 1.2, 3.7, 11.2 | 15 | no tail: the generator keeps 512 reads in flight for each lane |

Times of writes are p50/p99, and a failed call counts as 5 s. *Sending* is sockets and TLS. *Other* is waking, garbage, fresh memory and checkpoints.

| where a write waits, at 850,000 in twelve groups | p50, ms | p99 |
|---|--:|--:|
| from when it is due until its answer | 52 | 549 |
| of that, from when its leader reads it until it has the reply | 16 | 92 |
| of that, a sync by a follower, and meanwhile one by a witness | 2.2, 1.9 | 23, 17 |
| of that, the device's three requests, at the mean | 1.3 | 15 in a slow second |

| threads, in that run | running | waiting for a core |
|---|--:|--:|
| client and generator | 8.8 | 6.0 |
| leaders | 8.7 | **21.7** |
| followers | 7.0 | 15.3 |
| witnesses | 1.8 | 4.7 |

## How the limits are counted

- **The disk** took 1.2 GB a second of fresh blocks from `dd`, for 3 s. A command logs 58 bytes on five voters and five of a witness, and about as much for each voter in snapshots. That is 870 bytes, so 1.4 million a second. Loading leaves about 32 GB. That was too short a test: see below.
- **CPU** is a calculation. A command's KiB is encrypted, copied twice and decrypted in 1.2 µs. A leader needs 1.2 more, [each follower 0.95](what-every-copy-pays.md), the witness 1, and the client and its checks 2. That is 9 µs, or 3.5 million a second, and we take 31. A read alone needs 3.
- **A write** waits half a tick of the generator, half a round of 4 ms, and one sync of 0.8 ms. Forming is about twenty syncs in a row.
- **A checkpoint** of a million sessions takes one core 2.7 s.

## Why it collapsed

No group changed its leader under the load, and the device got only ten discards a second, of 1 ms each. So those guesses were wrong.

1. **A leader's threads wait over twice as long as they run.** One of eight leaders then cannot keep up, where one of twelve just can.
2. **The fleet writes 700 to 900 MB a second, and every 20 to 25 s the device falls to about 570 for 3 to 8 s,** with or without checkpoints. A sync then takes 15 to 28 ms. The queue that this leaves drains slowly, on a full machine.

## After the changes

This is 407742d7, on another such machine. It has [no zeros ahead in large logs](fewer-bytes-at-full-size.md), rounds that grow with the machine's load, and more patient creates.
Each fleet ran once, with `--account 850000,850000,700000,550000,400000 --duration 20s`. So the later windows write checkpoints that the earlier ones had made due. Twelve groups ran first.

| phase | groups | took, or thousands answered a second | failed | write p50/p99, ms | half, 90%, last | cores: computing, sending, disk, other, idle | stolen | threads waiting | checkpoints at the end | seconds of slow disk |
|---|--:|--:|--:|---|---|---|--:|--:|--:|--:|
| forming | 12 | 1.3 s | | | 1.3, 1.3, 1.3 s | | | | | |
| | 8 | 0.9 s | | | 0.9, 0.9, 0.9 s | | | | | |
| loading | 12 | 110 s | | | 99, 99, 99 s | 10.2, 1.9, 1.5, 5.7, 9.1 | 0.1 | 26 | 0 | 53 |
| | 8 | 91 s | | | 88, 88, 88 s | 11.1, 1.9, 1.6, 2.1, 13.5 | 0.6 | 13 | 0 | 33 |
| 850,000 | 12 | **850** | **0** | 50/602 | 410, 623, 885 ms | 16.8, 4.3, 1.8, 2.6, 5.3 | 0.1 | 40 | 0 | 0 |
| | 8 | 846 | 20,230 | 150/1,860 | 1.7, 1.9, 2.2 s | 15.1, 3.8, 1.6, 2.7, 6.8 | 3.0 | 37 | 8 | 2 |
| 850,000 again | 12 | 842 | 91,002 | 305/4,588 | 4.5, 5.0, 5.2 s | 15.1, 4.0, 1.7, 4.0, 5.4 | 0.5 | 51 | 12 | 10 |
| | 8 | 693 | 2.7M | 4,555/5,014 | 5 s in all | 13.4, 3.7, 1.4, 4.2, 6.9 | 5.7 | 49 | 16 | 9 |
| 700,000 | 12 | 567 | 2.6M | 4,489/5,145 | 5 s in all | 12.4, 3.4, 1.7, 5.6, 6.9 | 6.2 | 69 | 20 | 9 |
| | 8 | 685 | 71,613 | 2,228/3,113 | 2.9, 3.1, 3.3 s | 13.2, 3.4, 1.1, 4.1, 8.7 | 0.2 | 34 | 16 | 11 |
| 550,000 | 12 | 549 | 3,805 | 195/2,073 | 1.2, 1.8, 2.4 s | 12.9, 3.6, 1.3, 4.9, 6.9 | 3.5 | 51 | 22 | 12 |
| | 8 | 534 | 80,553 | 195/1,901 | 1.1, 2.0, 2.0 s | 10.8, 3.0, 0.8, 3.6, 11.3 | 0.1 | 19 | 15 | all |
| 400,000 | 12 | 400 | 0 | 61/338 | 328, 377, 410 ms | 11.4, 3.5, 1.4, 4.1, 9.2 | 4.1 | 30 | 14 | 16 |
| | 8 | **400** | **0** | **13/49** | 49, 51, 55 ms | 9.9, 3.6, 1.7, 3.1, 12.7 | 0.0 | 13 | 12 | 1 |
| reading back | 12 | 10 s | | | 10.4, 10.4, 10.4 s | 10.7, 3.5, 1.3, 3.6, 11.8 | 0.9 | 15 | 17 | 3 |
| | 8 | 11 s | | | 11.4, 11.4, 11.4 s | 8.2, 3.0, 0.8, 2.7, 16.4 | 0.0 | 12 | 24 | 0 |
| a checkpoint | 12 | | | | 41, 45, 46 s | | | | | |
| | 8 | | | | 38, 39, 40 s | | | | | |

Under load, "half, 90%, last" is the groups' write p99. A slow second is one in which the device's mean write took over 1.5 ms. **No phase has a long tail:** all groups wait for the same cores and disk, and the last is little behind the median.

**With checkpoints under way, the most that we saw hold with no failure is 400,000 a second, at a write p99 of 49 ms,** or 338 in twelve groups on a busy host. Before the first checkpoint it is 850,000, at 602 ms. Those are 20 s each, and none meets 15 ms.
Which layout did better mostly followed what the host stole. That is no verdict, so the row and `init` keep eight.

## What stands in the way

1. **The device.** With no store running, four threads wrote and synced 1 MiB at a time, with `O_DIRECT`. Over the same 800 MiB they wrote 1,415 to 2,037 MiB in each of 15 s. Into fresh blocks they wrote about 1,250 for 6 s, **then 327 to 446 for 22 s,** and then 1,535 for the last two.
   Those are the spells, so they are the host's. Logs and checkpoints need about 480 MB a second of such blocks, or 565 bytes a command. At 380 the limit is **670,000 commands a second,** and 84 s for loading, which took 88 and 99.
   In eight groups at 550,000, on a calm host, a spell filled the window: a sync took 22 ms, and 8.4 cores idled for the disk. Only fewer bytes of checkpoints, or more disks, can help. Whether spares, which were last written minutes before, count as fresh was not tested.
2. **Cores.** Before checkpoints, with a quick disk, 26 threads ran and 40 waited for a core. A command takes 31 µs, against a calculated 9, and a third of that is the client's. Five cores idle all the same, and [no priority or pinning](fewer-bytes-at-full-size.md#what-gained-nothing-that-we-could-see) put them to use.
3. **Creates fail first.** In that spell 80,553 calls failed, and creates had a median of 2.1 s, while other writes had one of 0.2 s and a p99 of 1.9, with a deadline of 5. We did not find why.
