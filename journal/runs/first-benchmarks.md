# The first release's benchmarks

This is the record of the first release (47451f2) on one machine, in the words of its day. [docs/evidence/benchmarks.md](../../docs/evidence/benchmarks.md) has the current figures.
Two things have changed since, so do not compare these figures with the current ones directly.

- **The load came from a private driver** inside `muster bench`, which cost less and added less delay than [the client that we ship](../go-client.md). It was removed after 5a91a56.
  To repeat a run, check out 47451f2 and use its own `tools/table.sh`.
- **A frozen leader** then cost about 500 ms. [It is now replaced sooner](../fast-failover.md).

A load *holds* if write p99 is under 15 ms. No answer was wrong in any run. Runs from before these are in [peak.md](../peak.md#before-these-changes).

## How it was measured
- **Load**: the default of `muster bench`. 22,500 sessions a group, incompressible 1 KiB values, Zipf 0.9, 250 writes to 600
  reads, an ID on every write. It is open-loop and timed from each request's intended start, a failure counts as 5 s, and
  every answer is checked ([how](../load-generator.md)). A load *holds* if write p99 is under 15 ms.
- **Muster**: real syncs, TLS between peers, snapshots on. Clients are on loopback without TLS. All voters and the generator
  share one machine and **one disk**.
- **Machines**: 32-vCPU AMD EPYC virtual machines with ext4 on a virtio disk, running nothing else. Rows marked † are from 8-vCPU ones, a different
  one for each run. Those marked ‡ are from a 32-vCPU Xeon.
- **Baseline**: **c06113b**, the first commit that did the main job from start to finish, run in turn with the new code on the same machine.
  The column "now" is a8afd20 for `group`, and from a806546 on for the rest.
- **Peers**, under the same generator and checker: etcd 3.7.4, built from source, and Debian's Redis 7.0.15 as a cluster with
  `appendfsync always` and one `WAIT 2` for each pipeline. Both have the easier job: plain overwrites, no IDs, no TLS.
- **The skeleton** (`tools/skeleton`, last at 2d2e0b2) only moves and syncs the same bytes, with no consensus, parsing, state or snapshots.

```
tools/compare.sh                 # what one group of etcd, Redis and Muster each holds; add --duration 60s for longer trials
tools/table.sh [ROW...]          # the rows below, by the names in the first column; MUSTER=path measures another build
go run ./tools/measure --help    # any one measurement, with other rates or lengths
```

## The table
Each figure is from three runs or more, of at least 60 s.

| row | target | baseline | now | met? |
|---|---|---|---|---|
| `group` | one group holds 10 times what etcd holds | 90,000 for 180 s: p99 13.6, 13.2, 12.5 ms | 180,000 for 180 s: p99 10.3, 8.0, 7.6 ms. 220,000: **17.3**, 10.0, 10.1. None failed | yes |
| `machine` | 75% of the skeleton's 600,000; the aim is 850,000 | 57,000 (8 groups, 8 s trials) | 4 groups at 450,000 for 180 s: p99 13.8 and 10.6 ms, in the two runs before which the skeleton held. In the other seven neither did: see below | **in two runs of nine**; the aim, no |
| `share` | 20 groups at 2,125 each hold, on no more CPU than the skeleton at a 4 ms pace (15.6, 16.1, 16.1 cores) | p99 30.5, 27.5, 22.4 ms; 20.3, 19.3, 19.6 cores | p99 8.8, 8.2, 7.4 ms; 6.6, 6.4, 6.1 cores | yes |
| `tails` | at half the peak, p99.9 under 50 ms, under 10 failures in a million | at 90,000: 20.1, 21.1, 26.0 ms† | at 90,000 for 180 s: 8.0, 8.1, 8.4 ms†. For 60 s: 8.5, **60.9**, 8.1. None failed of 65 million | **in five runs of six** |
| `gate`† | under 1% of a voter's CPU | at most 0.12% | leader 0.10 to 0.13%, follower 0.19 to 0.32% | yes |
| `gaps`† | 300 ms after `kill -9` of the leader | 87 to 144 (9 faults at 90,000) | 50 to 118 (18 faults at 90,000) | yes |
| | 700 ms after SIGSTOP | 469 to 477 | 476 to 544 | yes |
| | 100 ms for SIGTERM | 33 to 94 | 9 to 17 | yes |
| | 100 ms for `replace` | 38 to 84 | 10 to 76 | yes; up to 125 on a machine short of cores |
| | no needless elections at peak | 11, 1 and 11 in the `share` runs | none in any run of `group`, `machine`, `share` or `overload` | yes |
| `follower`† | one frozen: still holds, memory bounded | p99 17.5, 18.9, 22.5 ms; 976 MiB | at 90,000, frozen for 2 to 30 s: p99 6.0, 6.2, 6.2 ms; 584 MiB (341 with none frozen). One catch-up of twelve had 19.1 ms for its half second | yes |
| | one slow, running a fifth of the time | 7.4, 8.6, 9.9 ms; 451 MiB | 5.9, 6.1, 6.3 ms; 293 MiB | yes |
| `ready`† | 2 s after a restart | 0.26 to 0.45 s at 2,125; 2.7 to 7.0 s at 90,000 | 0.29 to 0.45 s at 2,125. With a full window of IDs, 1.2 to 1.7 s at 45,000 and 2.4 to 4.1 s at 90,000 (30 restarts each) | yes; **no** at 90,000 |
| | 5 s after all five restart | 0.64 to 0.90 s; 4.6 to 8.6 s at 90,000 | 0.60 to 0.77 s; 1.8 to 2.6 s at 45,000; 3.2 to 4.3 s at 90,000 (15 each) | yes |
| `memory`† | 20 MiB empty | 7.1 MiB | 5.7 MiB | yes |
| | 64 MiB with 22,500 sessions at 2,125 a second | 117, 121, 126 MiB | leader 51 to 56 MiB, followers at most 47, over six runs of 180 s, loading included | yes |
| `overload` | at 5 times the peak, 90% of its goodput, prompt `TRYAGAIN`, creates refused first; holds again in 10 s | not measured | offered 900,000 for 20 s of 60: goodput 344 to 367%; refusals took 40 to 45 ms (p50) and 160 to 181 (p99); held again after 1 s†. Before 7be8917, on the large machines: 159 to 203%, and 3 to 5 s | yes |

## Against the peers
| one group of five | holds | cores at that rate | CPU for an operation | write p99, ms |
|---|--:|--:|--:|---|
| Muster | 180,000 | 2.1 | 12 µs | 180 s: 10.3, 8.0, 7.6 |
| Muster's baseline | 90,000 | 4.5 | 50 µs | 180 s: 13.6, 13.2, 12.5. It held 99,000 and no more in 8 s trials |
| etcd 3.7.4 | about 18,000 | 7.7 | 430 µs | 60 s: 15.9, 20.0, 12.5. At 22,000: 20.6, 20.6, 14.1 |
| Redis 7.0.15† | 12,000 | 1.1 | 93 µs | 60 s: 9.3, 11.6, 12.5. At 16,000: 11.5, 16.5, 18.9. It stalls to rewrite its append-only file |
| Redis, never rewriting that file† | 48,000 | 1.6 | 34 µs | 60 s: 6.6, 9.3, 10.0. At 64,000: 11.4, 19.2, 30.1 |

![Write p99 against load, for one group](data/first-release.svg)

![Write p99 against load, for a whole machine](data/one-machine.svg)

Each point is a run, and lines join the medians. Points over a second are drawn at a second. The runs and their lengths, some of them short,
are in [first-release.csv](data/first-release.csv) and [one-machine.csv](data/one-machine.csv);
`go run -C tools/compare . plot "$PWD/journal/runs/data/first-release.csv"` draws one again.

When the leader is killed at 5,000 operations a second, writes stop for this long. Data was in memory (`TMPDIR=/dev/shm`), on 14
cores of a busy machine. The peers' clients are pointed at the new leader within about 10 ms, and do not retry.

| one group of five | longest gap, ms | arguments of `go run -C tools/compare .`, after which comes `--rate 5000 --kill-leader 3s` |
|---|--:|---|
| Muster | 22, 27, 83 | none: `go run ./tools/measure gap kill --rate 5000` |
| etcd, with its default election timeout of 1 s | 1,043, 1,162, 1,193 | `etcd` |
| Redis, with its default node timeout of 15 s | 20,489, 20,609, 21,442 | `redis --masters 3 --groups 0 --duration 30s` |
| Redis, with 500 ms | 1,540, 1,571, 1,631 | `redis --masters 3 --groups 0 --node-timeout 500ms` |

This is Muster's best case: it sees the connections close, where the peers wait out a timeout, and etcd's can be shortened.
A leader that only falls silent costs Muster about 500 ms.


## Other loads†
| row | load | held in three 60 s runs (write p99, ms) | above that |
|---|---|---|---|
| `4k` | 4 KiB values | 60,000 (6.6, 7.3, 9.5) | 80,000 (6.4, 7.4, 15.4); 130,000 (6.0, 377, and one with 17% failed) |
| `16k` | 16 KiB values | 20,000 (8.8, 11.5, 11.5) | 30,000 (11.1, 253, and one with 2% failed) |
| `writes` | 70% writes | 120,000 (5.8, 6.5, 7.7) | 160,000 (5.7, 10.2, 48.9) |
| `hot` | 90% of operations on one key | 300,000 (6.4, 6.8, 7.1) | not tried. But two of six runs at 250,000 missed (467, 520): see below |
| `connections` | 1,000 connections that do not pipeline | 80,000 (6.9, 7.0, 12.6) | 100,000 fell behind |
| `million` | a million sessions, for 145 s‡ | 90,000 (10.9, 13.0, 13.1), 1.75 GiB a voter | at 180,000 the five filled a 24 GB disk after 59 s |
| `secure` | client TLS and a password | 90,000 (6.1, 6.4, 6.7); without, 6.1, 6.2, 6.7 | not tried |

A log grows to three or four times its sessions before a snapshot, so a voter with a million needs over 5 GB of disk.

## The misses, and the worse runs
- **A whole machine.** Twenty voters put 830 MB a second on one virtual disk, whose speed depends on its host's other tenants. In trials of 10 to 12 s, four groups held 450,000
  (p99 10.1, 11.2, 11.1 ms) and 550,000 (14.7, 14.4, 14.9), while the constants were being chosen, and the skeleton held 600,000 ([journal](../peak.md)). These are all the long runs of the final design, each just after 60 s of the skeleton.
  Where the skeleton fails too, they say more of the host than of either program.

  | machine | skeleton at 600,000, p99 in ms | Muster at 450,000 for 180 s | at 540,000 |
  |---|---|---|---|
  | EPYC, whose host withheld 375 to 1,900 CPU-seconds in each pair of Muster's runs | 22, 16, 32 | 983, 25, 4,391; 21,508 failed | 106, 165, 23; none failed |
  | Xeon | 191, 1,636, 41,718 | 151, 3,785, 1,565; 16,277 failed | |
  | another EPYC, whose host withheld 282, 47 and 5 | 15.6, **8.5, 8.9** | 50.7, **13.8, 10.6**; none failed | |

  The skeleton also held 720,000 in one short trial of three, and 75% of that is 540,000. The whole 850,000 would need fewer than five copies on that disk, which [was weighed and refused](../peak.md#what-would-carry-the-whole-850000).
- **A restart at 90,000** has 3.3 million replies to load and copy, and then a log to catch up with ([journal](../catch-up.md#how-large-a-ration)).
  On the Xeon, busy with other work, all five took 5.5 to 6.6 s, which misses too.
- **Single stalls** set the p99.9 of the worse `tails` run, and two `hot` runs lagged for their first 3 or 4 s. The disk and the host's first touch of memory are suspects; neither is shown.
- **On a crowded host the lead over etcd shrinks.** `tools/compare.sh --duration 5s` on the Xeon, beside the test suite and just after its disk had failed the skeleton, found 9,500 for etcd, 8,700 for Redis
  (36,000 without rewrites) and 40,000 for Muster.
- **The peak costs memory**: two minutes of replies at 180,000 a second bring a voter to 650 MiB, and a flood to 815.
- **In the `share` runs** the host withheld 23 to 351 CPU-seconds from the baseline and the skeleton, which keep far more cores busy, and about 1 from the new code. That inflates their latencies.
- **At 2,125 a second on an idle machine the baseline is quicker** (p99 3.0 to 3.4 ms, against 5.8 to 6.4), on three to five times the CPU. That is [the pace](../rounds.md).
