# Sizing a fleet from its load
<!-- topic: a voter -->

**Chosen:** `muster init` takes the sessions, their size and the rates, and works out the groups, the witnesses, `max_store_mib` and the volumes.
A pod requests two stores' worth of memory, and is still limited to four.

## The problem

`max_store_mib` was 2048 whatever the fleet was for, and each pod requested the bound for the worst case. So 400 groups asked for 16 TiB of memory and 31 TiB of disk, to hold 9 GiB of sessions five times.

## What to request

| | for | against |
|---|---|---|
| request and limit of 4 stores, as before | no pod is ever evicted for its memory | half of it has never been seen in use |
| lower both | simple | three copies are possible: the store, the old records of a checkpoint on a hung disk, and an arriving snapshot. A follower cannot refuse any of them, so it would be killed |
| request 1.5 stores | what a voter nearly always fits in | after a long partition, every voter of a node holds two stores at once. One that is killed for that loads its old log, and needs two again |
| **request 2 stores and 256 MiB, limit 4** | covers that | the worst case borrows from the node. `--memory` reserves it all |

## Volumes

Eight stores dates from when a log could be four times the data. But Kubernetes refuses to change a StatefulSet's volumes, so a lower default would have failed the upgrade of every running fleet.
Printing `--storage` among `init`'s next steps would have had to be remembered at each resize and upgrade. So `init` writes `volume_gib`, and a fleet without it keeps the old rule.
It is four stores and 1 GiB: three for two snapshots and a log, and with the store two thirds full, as much again for what a `recover` sets aside. Raising `max_store_mib` a little no longer changes the volumes.

## Groups and witnesses

A group is planned for at most 7,100 commands and 16 MiB of writes a second, 2 GiB, and a million sessions and labels. A pair of witnesses is planned for 18.5 MB of writes a second, since notes carry the entries.
The first and last are from [the runs on many machines](../docs/evidence/scale.md). The first guess, 21,250 commands and a pair for 40 groups, would have sent a carrier's 275 MB a second through one pair.
The other three are about the largest at which one group has been measured. `max_store_mib` is 1.5 times the largest group's share, with the remembered replies counted twice for a storm.

These are **calculated,** by `init`, for 250,000 writes and 600,000 reads a second. The totals leave out the witnesses, whose voters have 384 MiB and 8 GiB each.

| sessions | groups, pairs | `max_store_mib` | a voter's request, limit and volume | memory and disk in all |
|---|---|--:|---|---|
| 9 million of 1,100 bytes, three labels | 120, 15 | 276 | 808 MiB, 1,232 MiB, 4 GiB | 474 GiB, 2,400 GiB |
| 45 million of 4,130 bytes, one label | 120, 56 | 2,456 | 5,168 MiB, 9,952 MiB, 11 GiB | 3,029 GiB, 6,600 GiB |

So the request is about three times the expected data, not 1.5: one factor of 1.5 is room to grow, and the other of two is for the case below.

## What a voter takes

`measure large` reads each voter's high-water mark from the kernel, and its directory's size ten times a second. Each cell has the most MiB of memory, and of disk, that any of the five held. The data is what `max_store_mib` counts.

| data, MiB | sessions; writes a second | steady | all five restart | one is rebuilt | one falls behind, and gets a snapshot |
|--:|---|---|---|---|---|
| 201 | 48,600 × 4 KiB; 270 | 381, 211 | 388, 221 | 334, 357 | it needed none |
| 447, before the change below | 110,000 × 4 KiB; 4,000, even keys | 645, 1,237 | 716, 1,487 | 826, 1,475 | **1,138**, 1,574 |
| 583 | 140,000 × 4 KiB; 2,700 | 678, 1,356 | | 878, 1,596 | **1,296**, 1,823 |
| 1,260 | 1,000,000 × 1 KiB; 16,000 | 1,448, 2,897 | 1,655, 2,920 | | |
| 2,000 | 486,000 × 4 KiB; 2,700 | 2,227, 3,862 | 2,326, 3,870 | 2,912, 5,046 | cut short |

The second and third rows ran on three crowded cores. Disks stayed within three times the data and 240 MiB. Memory stayed within 1.5 times and 160 MiB, **except in the last column, which misses the aim.**

A snapshot used to keep the old copy of every record that changed while it was open, even one that it had already written. It now tells the table how far it has read.
In the fourth row, that took the steady peaks from 1,470–1,530 MiB to 1,422–1,448. Freeing the old copies as the reader passes them would halve the rest.

**The miss.** A follower keeps its old store until the whole snapshot has come. It may yet need it: the transfer may fail, a new leader may send entries, or its disk may fail and leave memory the only copy. None of these was built:

| | why not |
|---|---|
| drop the old store at the first chunk, and start again from the disk if it is needed after all | the best lead. But a checkpoint, a salvage or a roll call that overlooked the empty store would lose data, so it needs a rule in the protocol, and the simulator |
| share unchanged records between the two stores | no bound: such a follower has missed at least a quarter of a store's worth of writes, or two minutes |
| move the old store to a mapped file | a fourth copy on the disk |

## One group of 45 million sessions

This was measured when the plan had 93 groups, so it is **1.3 times the share** of the largest of 120. The tenth has a tenth of the sessions and of the rate.

    go run ./tools/measure --secure --max-store-mib 3082 large five restart rebuild pause --plain \
        --value-size 4096 --sessions 486000 --rate 9200 --duration 40s --pause 50s

Each line is one run on a 32-vCPU EPYC, with cached files, and all voters on one disk. No finished run had a wrong answer.

| build, MiB, steady seconds | waited for the host, s | write p99, ms | all five restart, s; MiB read | one restarts | rebuild |
|---|--:|---|---|---|---|
| `939c3e24`, 197, 5 | 26 | 8.8 | 4.5; 1,843 | 2.8 | |
| `d5f130cf`, 201, 15 | 94 | 10.0 | 0.9; 242 | 1.0 | 11.8 |
| `939c3e24`, 1,976, 5 | 9 | 8.2 | 22.6; 24,237 | | |
| `d5f130cf`, 2,009, 5 | 23 | 9.7 | 2.2; 2,179 | 2.7 | |
| `d5f130cf`, 1,997, 40 | **1,166** | **5,014; 6,110 calls failed** | **11.3**; 2,577 | 11.0 | 67.3 |

For ten times the data, a voter took 7.5 times the memory and 10.1 times the disk, and a restart read nine to eleven times as much.
The last run was starved by its host, and missed the aim of 6.9 s. Its time ran out while the paused follower was catching up, so **that was never seen to finish at this size,** and its answers were not read back.
It is also the only long run, so p99 beside checkpoints is not shown at this size either.

## A paused follower at the real share
One run of `large pause`, at `96c864fe` on seven crowded cores and tmpfs, had 375,000 sessions of 4 KiB, 7,100 commands a second and a pause of 70 s.
The follower was ready 26 s later, after one snapshot, and took 3,256 MiB where the others took 2,260 at most. No answer of 2.1 million was wrong, and every key was read back.
