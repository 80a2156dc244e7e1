# A start uses several cores, and one still applies the log
<!-- topic: failovers and restarts -->

**Chosen:** all the work of a start that needs no store is done on other cores. A snapshot is loaded by three. The first scan loads the whole log, and one core applies its entries.

**The aim is missed.** It was 7 s for the worst restart of 1,125,000 JSON sessions with aliases. A snapshot with a short log now loads in half the time, but a long log takes three fifths, and
[checkpoints have become rarer](checkpoint-turns.md). By calculation the worst start takes about 17 s on an idle machine, and 7 s would need a log of about 80 s of full load. Each second of it adds 0.05 s, where it added 0.08.

## How it was measured
A small program scanned and loaded one voter's directory from tmpfs, with four threads, as a voter has. Wherever it was asked to, it hashed the resulting snapshot, and each build gave the same hash.
The directories came from `measure load --values json --sessions 1125000 --rate 106000`:

| name | holds |
|---|---|
| *short* | a snapshot of 470 MiB, and 96 MiB of log |
| *long* | the same snapshot, and 250 s of load. Its entries have no Huffman codes |
| *worst* | the longest log that five voters had in 330 s, under the new rule of checkpoints and with the new compression: 60 segments and a snapshot of 410 MiB |

The machine had 32 virtual cores and a load average of 30 to 125. The old build took 24.2 s for *long* before it became so crowded, and 27 to 33 s afterwards.
So two builds ran at once on three cores each, and then swapped cores. Compare figures only within a row.

## What each change gains alone

| change | on | before, s | after, s |
|---|---|---|---|
| batches are checked and decompressed in parallel | *short*, one run each | 7.4 | 7.2 |
| a second core keeps the tables' summaries | *short*, one run each | 7.2 | 5.7 |
| a third keeps the index of keys | *short*, one run each | 5.5 | 5.0 |
| applying uses what the check has decompressed | *short* | 5.4, 5.7 | 5.2, 5.5 |
| the index of tags is not built during the replay | *short* | 5.7, 5.4 | 5.0, 4.9 |
| the check hashes the writes' IDs | *long* | 25.1, 24.6 | 24.2, 24.0 |
| a batch has room to prepare all its entries | *worst* | 36.4, 32.9 | 33.0, 29.7 |
| one core goes on from batch to batch | *worst* | 30.2, 30.9 | 27.7, 27.6 |
| [claims are soon repeated](bugs/a-long-load-slowed-the-claims-after-it.md) | real voters, from claim to Raft node | 1.0, 1.0 | 0.1 |
| kept files leave the page cache | a real voter's second and third restarts, MiB read | 641, 655 | 467, 491 |

Before the two rows on *worst*, and with [quicker expansion](fewer-bytes-in-entries.md) included, the totals were these. The old build had two cores, and the new four.

| | old, s | new, s |
|---|---|---|
| *short* | 6.7, 6.9, 6.7 | 3.2, 3.4, 3.3 |
| *long* | 30.6, 29.4, 27.5 | 22.7, 22.3, 21.1 |
| *long*, with those two rows as well | 27.7, 27.9 | **16.9, 17.6** |
| *short*, on one core | 8.6 to 9.5 | 6.9 to 8.0 |

The most memory rose by about 30 MiB, of 2,560. The cost of not indexing tags is that a voter builds that index while it serves, as one with a short log always has.

## What stands in the way
For *worst*, crowded, the applying core spent 19.0 s on entries and 1.7 on the snapshot. Other cores spent 10.5 s on preparing. The 19 s have no hot spot:

| part | s |
|---|--:|
| finding the diffs' bases, and patching them | 4.3 |
| decoding ops, and prefetching for them | 2.6 |
| storing records, of which summaries are 1.3 | 3.1 |
| the rest of the writes: look-ups, labels, deadlines, removals | 5.0 |
| remembered replies, and the checks before each write | 2.7 |
| chores, and the rest | 1.3 |

## Designs that were not built
These figures are calculated from the profiles.

- **Applying by shard.** Every write takes its version from one counter, and every create the lowest free row. Expiry goes by row, within an allowance that counts bytes. So no shard can go on without the results of all earlier writes.
  A first pass that left out the values would find those, but it is three quarters of the work.
- **Expanding diffs in parallel,** for a batch of entries while the store stands still. A quarter or so of the bases are written within the batch, each entry must still check its versions, and the patched values would come from another core's cache. That comes to about what it saves.
- **Summaries behind the writes,** on another core, would save a tenth. But pools, heirs and moves read them while applying, and one missed wait would make a replica differ.
- **Reading a cached log with `O_DIRECT`,** so that the scan needs no read-back. Some file systems quietly read from the cache instead, as btrfs does for compressed extents, so it proves nothing.

## Wrong guesses
- Parallel decompression alone gained nothing. The reader had been quicker than the applying core all along.
- Merging the heap into huge pages twice a second gained 4 and 5%. That was left out, since it would pause a start on a machine that is short of such pages.
- The first bound on prepared memory, eight times a batch, suited the old entries. With the new compression it put 4.3 s of preparation back on the applying core, and only a profile by line showed that.
- At first each batch's own goroutine took its steps, after waiting for the one before. That moved the store to another core every millisecond or two.

## Why a fleet of small groups took 30 s
On separate machines, about 70 voters to eight cores, a group took 4 to 5 s to claim and 6 to 10 s from its promise to its founding. Ten groups and their witnesses on six cores showed the same pattern. They used 51 to 72 s of CPU in all, so the cores were full.

A small group's whole log can be in its open segment, which the first scan did not load. The founder loaded it after the promise, and only then did the other four. Meanwhile the roll call's timers allowed nothing for a load, and earlier the data voters had only been waiting for their witnesses.

Scans now load the open segment as well. A hash of the records so far shows whether a later scan has met the same ones, and replaces the counting of files and the resumed read.

| 60 processes are killed and restarted | all ready, s | CPU, s |
|---|---|---|
| before | 11.0, 11.3 | 51, 52 |
| after | 7.9, 8.7 | 40, 44 |

That was not tried on separate machines. What is left there:

- Loading is about half of the CPU, and a small voter cannot be seated without it.
- Each survey reads the open segment again, which was 5 to 9%.
- A small log is always cached, so it is read back from the device: 16 MiB for each voter here.
- A start rests for up to 4 s on a machine that was busy before it began, even if all its neighbours are starting too.
