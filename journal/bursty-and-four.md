# What made `bursty` and `four` worse than in release 6
<!-- topic: speed -->

**`four` pays CPU for three deliberate changes, and `bursty` mostly measures the host's disk.** Nothing was changed for either, and both targets are missed.
All runs had a virtual machine of 32 cores to themselves. `four` ran for 4 s, and `bursty` for 20. No answer was wrong.

## `four`
Its servers took 77 µs a command in release 6, and 90 in release 7. Thirteen builds ran twice each, and then those around each step three times in turn, with under 0.3 cores stolen.

| build | servers, µs | thousands of flushes | GB written |
|---|---|---|---|
| da82bfbd | 95, 85, 87 | 30 | 3.4 |
| ee17a58b, just after porters | 97, 96, 94 | 28 | 3.4 |
| 249cd6ae, [one rule for rounds](one-rule-for-rounds.md) | 103, 105, 97 | 38 to 42 | 3.7 |
| d3f951a5, after many savings | 94, 93, 85 | 36 to 41 | 3.9 |
| 3a748d5a, shorter intervals and longer tails for busy groups | 98, 101, 94 | 35 to 42 | 4.3 |

So each of the three costs about 7 µs, and others gave 11 back. The first step spans four commits, and we infer that porters are its cause. These then ran three times in turn, on 439cc1a9:

| | servers, µs | write p99 |
|---|---|---|
| release 6 | 91, 78, 81 | 16.3, 14.1, 14.7 |
| as it is | 97, 96, 92 | 16.6, 15.1, 15.4 |
| [longer intervals](patches/longer-intervals.diff) | **77, 77, 79** | 17.0, 17.2, 17.5 |
| [later porters](patches/later-porters.diff) | 90, 92, 92 | 15.8, 14.7, 15.3 |
| [no zeros ahead in a busy log](patches/no-zeros-in-busy-logs.diff) | 94, 92, 95 | 15.7, 14.3, 15.6 |
| and [shorter tails](patches/shorter-tails.diff) | 91, 92, 92 | 14.4, 15.6, 14.8 |

**No variant has both 13 ms and 77 µs.** Longer intervals buy that CPU with 1.5 ms, as `round_interval_ms` already can.

## `bursty`
One run each of thirteen builds had write p99s of 32 to 5,046 ms, in no order. Each wrote 16 to 21 GB in about 36 s, which is about all that this disk [takes before it slows down](where-the-time-goes.md#what-stands-in-the-way). So the bisection gave no commit. In turn:

| | write p99 | failed | GB written |
|---|---|---|---|
| release 6 | 1,507, 41, 1,180 | 797, 0, 431 | 18.2, 19.5, 18.2 |
| 439cc1a9 | 49, 1,360, 2,572 | 0, 514, 4,122 | 21.3, 20.8, 19.0 |
| no zeros ahead in a busy log | 116, 664, 1,597 | 0, 0, 367 | 19.0, 18.0, 18.2 |
| and shorter tails | 229, 406, 995 | 0, 0, 63 | 17.3, 17.8, 16.7 |

The host stole 0.8 cores in the worst run, and none in the rest. Release 6 collapses too, so its earlier 32 was probably a rested disk. Today's build does write a tenth more, which would bring the slow spell sooner.
Its values do not compress. By calculation, five voters and a witness's five must store 13 GB of them, before any checkpoint.

Leaving out the zeros saves a tenth of the bytes here, and a quarter in `four`, with no clear gain in time. It was not kept, since on a file system with a journal [zeros make a sync five times as quick](log-writes.md).
