# The last milliseconds at the peak
<!-- topic: speed -->

The aim was a write p99 under 15 ms at a group's highest load, and with several groups on one disk.

**Chosen:** a round begins when 256 operations *are* waiting; and whatever shares the disk with a prompt sync goes in small pieces.

## Where the time went

A throwaway build timed each stage of a leader. These are the median and the 99th percentile in ms, over 10 s on a 32-vCPU Xeon.

| | one group, 180,000/s | four, 450,000/s | the same, on a crowded host |
|---|---|---|---|
| one sync | 0.6, 2.1 | 1.0, 4.5 | 2.3, 21 |
| a round | 2.1, 4.7 | 3.0, 8.3 | 9.1, 42 |
| a request, inside the leader | 3.1, 7.2 | 4.7, 10.3 | 12, 55 |
| as the client saw it | 4.6, 9.9 | 6.2, 12.6 | 15, 61 |
| share of the time that the loop was busy | 63% | 47% | 60% |

The guess had been the leader's CPU, and it had a third to spare. A round takes two syncs, its own and the one that it arrives behind, so for a whole machine
the disk's queue is nearly everything. And one group began 536 rounds a second where 700 were meant, with 2.5 ms of the tail spent before a round began.

## Before these changes

Before [the reply segments and the new index](replies.md), one group at 180,000 a second for 180 s had a write p99 of 12.4, 18.3 and 28.8 ms. With them (176e424), these are single runs of 22 s on an EPYC that was
slow that hour. The skeleton had 9.9 ms there with four groups at 600,000, and 16.9 at 450,000.

| load | write p99, ms |
|---|---|
| one group at 180,000; at 250,000 | 18.3 (14.8 with rounds of 128); 93 |
| four groups at 450,000 | 34 |
| the same, with one constant edited | 256 MiB between snapshots 25; steps of 256 KiB 40; late batches after 12 ms 44; rounds of 128 or 512, 33 and 31 |
| three groups, and two, at 450,000 | 57; fell behind |
| four at 600,000 | 1,557 |

No constant helped enough. Trials on the Xeon while it was busy with other work ranged from 15 ms to seconds whatever the setting, and were not used.

## Counting, not predicting

The pacer used to set each gap from how fast the round before had filled. Requests come in bursts, so a round that just missed one was small, and was
followed by the full 4 ms. Now it counts what is waiting (b16caa5; the prediction is in its parent). That is also less code.

Write p99 in ms, on an otherwise idle 32-vCPU EPYC, old and new in turn; `go run ./tools/measure --fleet N load --rate R --duration 12s`:

| | one group, 180,000/s | four, 450,000/s | cores, for four |
|---|---|---|---|
| predicted | 9.3, 10.0, 9.9 | 13.6, 12.8, 11.0 | 6.3, 5.6, 5.2 |
| **counted, 256** | 6.7, 6.6, 8.0 | 10.1, 11.2, 11.1 | 5.2, 5.4, 5.4 |
| counted, 128 | 7.8, 7.9, 8.6 | 9.4, 9.7, 11.9 (with rarer snapshots) | 5.8, 5.8, 6.1 |

Below 64,000 a second no round fills, so the usual load is untouched.

## The disk's queue

Three constants decide what a prompt sync waits behind: the step in which snapshots are written, the batch that the two late followers get, and how often
there is a snapshot. They were edited for these runs, of 10 to 12 s each, on EPYCs. In the second column the host was often short of CPU.

| step, KiB | late batch | least log between snapshots, MiB | 450,000/s | 550,000/s | 650,000/s, five groups |
|--:|---|--:|---|---|---|
| 1,024 | 512 KiB | 64 | 10.1, 11.2, 11.1 | 2,425, 20.5, 18.2 | 5,308, 22.4, 20.9 |
| 256 | 512 KiB | 64 | | 30.5, 1,344, 16.8 | |
| 256 | 192 KiB | 64 | | 713, 2,343, 23.2 | |
| 1,024 | 512 KiB | 192 | 10.4, 11.5, 12.3 | | |
| 256 | 12 ms | 192 | 9.4, 9.6, 9.9 | | |
| **256** | **192 KiB** | **128** | | 14.7, 14.4, 14.9 | 133, 40.7, 21.8 |

None of them helps alone. Smaller pieces cost more requests, which only a disk with fewer bytes to write can afford. With the old pacer, 192 MiB gave 33 and 38 ms
in two runs of nine, perhaps because more of a short run is on fresh blocks; so the smaller 128 was taken (e754954). The late batch is bounded by bytes and
not by 12 ms, so that a group at its usual load syncs no more often than before.

The cost is a larger directory, and up to twice as much log to replay after a restart. The constants were chosen on one kind of disk, from short runs; the
180 s runs in [the benchmarks](runs/first-benchmarks.md) came afterwards. At 450,000 a second two of nine held, and they were the two before which the skeleton had held 600,000.

## What would carry the whole 850,000

Five copies of 250,000 incompressible writes are 1.4 GB a second, and this disk takes about that with nothing else to do: the skeleton's p99 there was 28, 46 and 51 ms. Asking less of it means
fewer than five copies. Two designs were weighed and not built:

- **The late followers keep snapshots only.** That saves about a third. But a saved write would then be on just three disks for seconds, where now it is for
  milliseconds, and a hedge would first have to write the missing log. It spends the store's slack to win a benchmark whose premise, all five voters on one disk,
  no deployment has.
- **Erasure coding.** A majority would no longer each have stored the write, which is the first promise.
