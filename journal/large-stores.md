# Why nine million sessions were slower than a few
<!-- topic: sessions and commands -->

**Chosen:** a large log's files leave the page cache, keys have a flat index, the cache misses of a whole round overlap, and a large store's slabs are huge pages.

A prototype's p99 had risen from about 80 to 639 ms at full size. We found two causes: fresh memory for the page cache, and the store's waits for its own memory.
*Idle* figures are from a 32-core AMD EPYC virtual machine that ran nothing else, and *crowded* ones from a like machine whose load average was 50 to 300. Each is one run unless several are given.

## The page cache

We guessed the collector, or a snapshot's copy-on-write. A profile of three groups of 750,000 sessions at 212,000 commands a second, before compression, showed neither. A leader collected once a second, marking for 10 to 18 ms and pausing for up to 2.
But **the kernel's copy into the page cache took 3.5 of the voters' 7.8 cores,** and 11% of calls failed. We estimate 6 ns a byte, where the same copy into memory that has been used before takes 0.35.

A small log is written over its spares, which are cached. A large one runs for hundreds of megabytes between snapshots, so every append goes to a new page. We infer that the host had not yet backed those pages, so that each was a fault there, within the append.
A machine that has used all its memory must reclaim a page instead. Sixty such voters take about 100 of 128 GiB, and their files another 48 GB.

| option | |
|---|---|
| direct writes | [Lost earlier](log-writes.md), since each append reads its record back |
| drop every file from the cache | A small log would give up its cached spares for nothing. Not tried |
| **drop those of a log or a snapshot of over 128 MiB** | chosen |

Writing part of a block that is not cached makes the kernel read it first, which would have put a read in each append to a spare. So the last block is first covered with zeros.

    go run ./tools/measure --secure --max-store-mib 3000 --fleet 3 load --values json --sessions 600000 --rate 212000 --duration 25s --clients 16 --async

| idle, with compression | write p50/p99, ms | creates' p99 | page cache, GB |
|---|---|--:|--:|
| **dropped** | 8.8 / 15.3 | 25.5 | 4 |
| kept | 9.3 / 16.6 | 27.9 | 10 |

That is one run of each, and the difference in time may be noise. The second ran on memory that the first had touched, which favours it. Compression had already cut the bytes to a third.
**The cost** is that a large voter restarts from the device. We did not time that.

## The store

`BenchmarkCarrier` is the store alone, with one group's share of the carrier: 750,000 JSON sessions, 2.25 million reservations, TTLs, and 2.6 million remembered replies.

**The roofline.** A command touches an index slot, a cell and a record of 19 cache lines, and a write also a reply's slot. One after another those misses take over a microsecond. With twenty under way at once, at 250 ns each, they take 0.3 µs.
Decoding, hashing and copying take about 0.15 more. So we put a leader's floor at 0.45 µs a command, and a follower's, which sees only the writes, at 0.2.

| ns for each command, at the mean | leader, 16 clients | leader, 200 | follower | during snapshots |
|---|--:|--:|--:|--:|
| before, idle | 1,466 | 1,769 | 772 | 832 |
| **after, idle** | 1,115 | 1,053 | 632 | 620 |
| before, crowded, with 22,500 sessions | 894 | 928 | 477 | 446 |
| before, crowded | 1,701 | 2,317 | 630 | 660 |
| + a deadline that stays is not looked up; the lowest free row takes a few steps | 1,354 | 1,610 | 614 | 681 |
| + a flat index, cells of 16 bytes, and prefetching across requests | 870; 737 | 940; 869 | 506; 591 | 451; 721 |
| + huge pages for slabs | 907 | 778 | 428 | 517 |

The crowded rows differ by up to a third between runs of one build, so they show only that the index and the prefetching matter most. The idle pair is from before the last small changes.

- **The lowest free row** was found by a scan from the last one freed, which took up to 35,000 steps among the reservations.
- **Prefetching** had used plain loads, of a record's first line, within one request. With 200 clients a request has one or two commands, so nothing overlapped. `RunAll` now decodes 32 ops ahead across a round, and asks for reservations and whole records too.
- **Huge pages** [had lost](slabs.md) because the loop was the first to touch each. Another thread now makes the next region ready. A large pool also keeps a sixteenth of its slabs spare, since each snapshot borrows some. Page faults during snapshots fell from 3.5 to 1.2 a round.
- **Taking a snapshot** stops the loop for 0.1 to 0.4 ms, and applying is no slower on average while one is read.
- **Memory** fell by only 2%, to 1,785 MiB at the benchmark's peak. By calculation half of that is the values, an eighth the reservations and an eighth the replies.

## What gained nothing, and what is left

- Loading each record's first line in place of prefetching it, or prefetching all 32 records at once: 801, 802 and 818 ns, taking turns round by round in one process.
- **Indexes, cells and replies are still in small pages.** With Go's whole heap in huge ones, the medians of three crowded runs were 607, 627 and 365 ns, against 663, 725 and 440. But the loop would then touch fresh huge pages itself. Moving them out of the heap needs shards of one fixed size, and was not built. They are [now merged afterwards](what-every-copy-pays.md).
- The tree of tags takes a tenth of a follower's time and 54 MB, for the hash tag of each key. Only a leader that is searched needs it, but a new one would then be slow for seconds.
- In a real, crowded voter the store took about twice as long as in the benchmark, with compression's second pass over each entry, and was 31% of the CPU.
