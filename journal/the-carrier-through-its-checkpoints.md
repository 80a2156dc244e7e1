# The carrier holds through its checkpoints, but not at 15 ms
<!-- topic: speed -->

**Nine million sessions now take 850,000 commands a second for 250 s with no failed call,** while every voter writes a checkpoint. Release 7 fails millions in 35 s.
**Write p99 is 496 to 1,450 ms, for a target of 100 and an aim of 15.** A command takes nearly as much CPU as before. No answer was wrong.

## Method
The builds ran in turn, on virtual machines with 32 AMD EPYC cores, 128 GiB and one disk, which ran nothing else. The first two pairs shared one, and the third had another.

    MAX_STORE_MIB=4106 go run ./tools/measure --secure --fleet 8 load --values json --sessions 1125000 \
        --pacers 16 --clients 16 --async=true --steps 400000:30s,600000:40s,850000:250s

Release 7 (07abe896) had steps of 15, 15 and 35 s, since it collapses. The new build is d8e1ad06 twice, and then 3d2f8adb. Each drove its voters with its own client.
The host stole under 0.1 cores while they were timed. Times are in ms, and a failed call counts as 5 s.

| offered | | write p50 | p99 | creates' p99 | failed | target |
|--:|---|---|---|---|---|---|
| 400,000 | release 7 | 13.5, 10.2, 10.9 | 37, 18, 45 | 66, 31, 85 | 0 | |
| | now | 11.8, 10.2, 10.2 | 29, 19, 19 | 52, 32, 32 | 0 | 15: **missed** |
| 600,000 | release 7 | 13.9, 12.4, 12.5 | 29, 23, 24 | 52, 41, 42 | 0 | |
| | now | 11.9, 11.5, 11.8 | 22, 22, 22 | 39, 38, 38 | 0 | 30, and 60 for creates: met, but see below |
| 850,000 | release 7 | 3,424, 553, 1,319 | 5,014 | 5,014 | 2.5, 1.2 and 2.2 million | |
| | now | 37, 22, 23 | 1,450, 840, 496 | 1,524, 918, 573 | **0** | none fails: met. 100: **missed** |

Every voter finished a checkpoint over the three steps together, but not within either of the first two, in which the new build's checkpoints go on at their usual pace. Release 7's first are due only in its last step, so its figures for the first two are its best.

| | release 7 | now | target |
|---|---|---|---|
| µs a command, in the servers and the client | 23+11, 21+10, 22+10 | 21+10, 21+9, 21+9 | 20 in all: **missed** |
| the worst restart of a group's voter, by calculation | 14 s | [17 s](a-start-on-several-cores.md), with twice the log | 7 s: **missed** |
| `ten`, p99 | 9.4, 9.5, 10.6 | 9.5, 10.0, 10.3 | no worse: met, though creates took 18 to 20 for 17 |
| `forty` | 134, 80, 104 | 25, 26, 29 | met. Release 7 has had 24 to 33 on other days |
| `crowd` | 16.0, 17.8, 19.7 | 17.4, 17.7, 17.3 | met |
| `peak` | 16.8, 19.5, 17.0 | 18.7, 18.7, 17.3 | within the old range |
| `storm`, emergency writes' p99 | 80, 89, 64 | 39, 60, 82 | met. None failed, and the first second sets it |
| `bursty` and `four` | | | [both **missed**](bursty-and-four.md) |

The small rows ran for 5 s, in turn, with at most 0.4 cores stolen, and no call failed.

## Where the time goes
[The earlier table](where-the-time-goes.md#after-the-changes) has release 7's. This is one run of 32921b49, with `--account 400000,850000,850000 --duration 50s`, whose sampling costs some CPU. It lacks [the shorter replies on disk](checkpoint-turns.md) and [allocated segments](requests-of-a-sync.md). The host stole at most 0.3 cores.

| phase | took, or write p50/p99 | the limit | half, 90%, last | cores: computing, sending, disk, other, idle | threads waiting | MB a second | checkpoints at the end |
|---|---|---|---|---|--:|--:|--:|
| forming | 0.9 s | 0.02 s | 0.9, 0.9, 0.9 s | | | | |
| loading | 101 s | 27 s | 101, 101, 101 s | 10.0, 1.8, 1.4, 6.2, 10.0 | 20 | 543 | 6 |
| 400,000 | 11/24 | 3.3 ms | 24, 25, 25 ms | 9.9, 3.5, 1.7, 2.6, 13.3 | 12 | 256 | 5 |
| 850,000 | 533/2,376 | 3.3 ms | 1.8, 2.2, 3.0 s | 16.6, 3.8, 1.5, 3.6, 5.6 | 35 | 435 | 7 |
| 850,000 again | 1,040/3,736 | | 3.3, 3.8, 3.9 s | 16.5, 3.7, 1.2, 3.7, 5.8 | 40 | 444 | 7 |
| reading back | 7 s | 0.8 s | 6.8, 6.8, 7.1 s | 9.1, 3.7, 0.2, 2.2, 15.1 | 10 | 104 | 7 |
| a checkpoint | | 3 s | 14, 39, 69 s | 0.9 for all | | | |

No call failed. [The limits](where-the-time-goes.md#how-the-limits-are-counted) are counted as before. No phase has a long tail, since all groups wait for the same cores and disk. A checkpoint is slow on purpose.
At 850,000 a write spent 23/99 ms in its leader, and then 36/191. The rest was a backlog before it. Followers' syncs took 1.8/15, and then 2.4/45.

## What stands in the way
1. **The cores, at 850,000.** They are four fifths busy, and more threads wait than run. In the three runs, 37 of the 75 windows of 10 s had a p99 under 100, and the rest up to 1,900. A slow spell leaves a backlog, and little is spare to work it off.
   [The client](a-client-of-fewer-instructions.md), [the front end](a-leaders-front-end.md) and [the followers](fewer-bytes-in-entries.md) all have flat profiles. They gave about 0.6, 0.2 and 1.1 µs.
2. **The disk's slow spells, probably.** The fleet still writes about 440 MB a second to a device that sustains 500, and witnesses write about half. In the slower window above, the device's mean write took 0.7 ms for 0.3. We did not match each bad window to a spell.
3. **Memory, perhaps.** The voters end with 112 GiB of the machine's 128, and the later windows are mostly worse. That was not tested.
4. **At 400,000, the path itself.** [With no syncs at all](requests-of-a-sync.md#what-stands-in-the-way), the p99 was 15.
5. **For a restart, one core applies the log.** Seven seconds would take checkpoints every 80 s again.

## Each change by itself
Each build adds to the one above it, and ran three times in turn, as `carrier --sessions 50000 --rate 600000 --duration 5s`. No call failed. The bytes include the loading.
The third turn lost 0.4 to 5 cores to the host, and had p99s of 28 to 256, so the times are of the first two. In the first, the machine was slower for six rows, with nothing stolen.

| build | adds | GB written | servers + client, µs | write p50/p99 |
|---|---|---|---|---|
| 07abe896 | | 7.5, 7.7, 7.3 | 25+11, 24+11, 24+11 | 13.6/26, 12.4/22 |
| d3eec34c | level 8's fixes of bugs | 7.6, 7.5, 7.3 | 26+12, 24+11, 25+11 | 15.3/29, 13.8/27 (0.7 stolen) |
| 930127fe | Huffman codes | **6.1, 6.3, 5.9** | 26+12, 25+11, 25+11 | 15.2/31, 12.8/24 |
| 28444b33 | one decoding in followers | 6.3, 6.3, 6.0 | 26+12, 25+11, 25+11 | 15.2/32, 12.7/23 |
| cf66586a | cheaper replies and generator; the scrub | 6.3, 6.3, 6.0 | 27+12, 24+11, 25+11 | 15.4/34, 12.5/24 |
| edca2a1c | packed digits; cheaper expanding | **5.9, 5.8, 5.7** | 26+13, 24+11, 25+11 | 16.2/64, 12.7/24 |
| 63da1231 | checkpoints in turns | 5.8, 5.8, 5.8 | 27+12, 24+11, 25+11 | 16.4/53, 12.4/23 |
| 5d97b010 | the admission of work | 5.8, 5.8, 5.9 | 27+12, 24+11, 25+11 | 15.6/33, 12.0/22 |
| aa2a36a0 | a cheaper client | 6.0, 5.7, 5.9 | 25+10, 24+11, 25+11 | 11.6/22, 12.2/23 |
| 32921b49 | porters woken sooner | 5.9, 5.7, 6.0 | 24+10, 24+11, 26+11 | 11.8/22, 12.0/22 |
| 7a1baaf6 | the rest | 5.8, 5.8, 5.8 | 24+11, 25+11, 26+11 | 11.9/23, 11.9/22 |

**Only the bytes show: a fifth from Huffman codes, and 6% from digits.** No saving of CPU is larger than the noise, so those rest on the counts of instructions and the profiles in their own pages.
So short a run has no large log and no slow spell. The gains of checkpoints, allocation and admission were therefore measured only in smaller trials, and not apart at full size.

## What gained nothing
Each ran three times in turn, as `carrier --sessions 200000 --duration 15s` on 2d417fb8. No call failed. Brackets give the cores that were stolen, where over 0.3.

| | write p50 | p99 |
|---|---|---|
| as it is | 2,081 (3.7), 19.1 (0.3), 19.8 (0.5) | 4,047, 55, 217 |
| [a hedge after 20 ms](patches/a-later-hedge.diff) | 17.8, 16.3, 15.7 | 59, 119, 44 |
| [porters only for a nearly full loop](patches/later-porters.diff) | 17.5, 15.2, 15.7 | 54, 39, 47 |
| [larger and fewer rounds](patches/larger-rounds.diff) | 18.3, 16.5, 18.7 (0.3) | 65, 36, 47 |
| those three | 20.9 (0.5), 17.8, 16.8 | 287, 36, 45 |
| rounds that are not spread over an answer's time | 22.7 (0.7), 16.4, 15.8 | 128, 42, 39 |

**The first row never had a calm host, so this gives no verdict against it.** But five unlike variants are alike when calm, and latency follows what was stolen. All took 18 or 19 µs in the servers, so none was kept.
Later porters are the best lead: at 700,000 on 50,000 sessions a group they had p99s of 27, 30 and 25, for 31, 28 and 29.
