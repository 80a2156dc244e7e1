# Where the time goes
<!-- topic: speed -->

**The carrier's requests mostly wait for a core, and then for a disk that cannot take 700 MB a second for long.** No answer was wrong.

    tools/measure/targets.sh carrier --account 600000,850000 --duration 25s --timeline

That loads nine million sessions, offers each rate, and reads every key back. Each second it reads the kernel's counters for the cores, the threads and the disk, and each voter's status. `perf` samples every core.

## The table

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

- **The disk** took 1.2 GB a second of fresh blocks from `dd`, for 3 s. A command logs 58 bytes on five voters and five of a witness, and about as much for each voter in snapshots. That is 870 bytes, so 1.4 million a second. Loading leaves about 32 GB.
- **CPU** is a calculation. A command's KiB is encrypted, copied twice and decrypted in 1.2 µs. A leader needs 1.2 more, [each follower 0.95](what-every-copy-pays.md), the witness 1, and the client and its checks 2. That is 9 µs, or 3.5 million a second, and we take 31. A read alone needs 3.
- **A write** waits half a tick of the generator, half a round of 4 ms, and one sync of 0.8 ms. Forming is about twenty syncs in a row.
- **A checkpoint** of a million sessions takes one core 2.7 s.

## Why it collapsed

No group changed its leader under the load, and the device got only ten discards a second, of 1 ms each. So those guesses were wrong.

1. **A leader's threads wait over twice as long as they run.** One of eight leaders then cannot keep up, where one of twelve just can.
2. **The fleet writes 700 to 900 MB a second, and every 20 to 25 s the device falls to about 570 for 3 to 8 s,** with or without checkpoints. A sync then takes 15 to 28 ms. The queue that this leaves drains slowly, on a full machine.
