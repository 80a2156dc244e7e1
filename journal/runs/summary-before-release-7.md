# A summary of the measurements before release 7

The manual gave these figures until release 7 was measured. "Today's" build is that of each linked run, and "the release" is release 4. Every run checked every answer, and none was wrong. Misses are in bold.

## One machine

[`tools/measure/targets.sh ROW`](../../docs/evidence/method.md) loads a fresh fleet through the Go client's pipelines, with TLS, real syncs and uneven keys. Today's voters and an earlier release's, in brackets, ran in turn on 32 AMD EPYC cores. CPU includes the witnesses.
Most runs had a starved host, and none is left out: see [the first five rows](many-groups-737668c3.md) and [the rest](high-rates-c6019fc4.md).

| row | groups, clients | commands a second | µs a command | write p99, ms | aim, ms |
|---|---|--:|---|---|---|
| `idle` | 1, 1 | 2,125 | 625–677 (129–246) | 4.2–5.1 (6.1–16) | etcd's, 5.0–14 |
| `ten` | 10, 200 | 21,250 | 204–**289** (420–501) | **9.3–14, once 108** (43–95) | 8, at half the CPU |
| with `SYNC_DELAY=1.5ms` | | | 184–227 (398–501) | **15.6–198** (17–344) | 15 |
| `forty` | 40, 50 | 85,000 | 148–179 | **29–774** | 15 |
| `drain` of 30 voters | 40, 50 | 85,000 | 167–199 | **97–864** | 15 |
| `four` | 4, 200 | 85,000 | **73–81** (79–81) | **15.6–197** (19–174) | 15, at 55 µs |
| `peak --rate 180000` | 1, 8 | 180,000 | 18 (13–15) | **15.6–28** (11–145) | 15 |
| `peak` | 1, 8 | 300,000 | 11 (9–11) | **1–4% failed** (0–26%) | 15 |
| `crowd` | 1, 200 | 160,000 | 20–22 (15–16) | **725 at best; 0.1–2% failed** (66–1,942) | 15 |
| `half` | 4, 8 | 425,000 | 15–19 (20–84) | **22–62; once 9% failed** (55–1,720; once 84%) | 15 |

**One group is slower at its peak than in the release,** where nothing guarded a lone group. Lightly loaded, it answers as soon as etcd, for a third of etcd's CPU and over four times the release's.
At 90,000 a second it has the p99 of the first working version, `c06113b`, for about half the CPU, but a median of 7 ms for 4.
At 80,000 its p99 was 10–11 ms. Valkey with `appendfsync always` had 75–84, or 11–13 if it never rewrote its log.

[Earlier benchmarks](one-machine-before-witnesses.md) have failovers, restarts and backups, with their misses.
[The proxy](../../docs/start/proxy.md#speed) adds up to 0.6 ms, and **misses its aims** for delay and for 1,000 connections.

## A signalling storm

One group on two cores has a write p99 of 12 to 25 ms at 8,000 commands a second. It was offered 104,000 for 30 s, [three times for each build](high-rates-c6019fc4.md#the-storm), twice on a starved host:

    go run ./tools/measure --secure --cores 18 overload --peak 8000 --times 13 --calm 5s --plain --clients 200 \
        --value-size 4096 --reads 30 --writes 70 --sessions 8000 --deadline 1s      # on 20 cores

| voters | answers a second | writes unknown | emergency write p99, ms (aim: 50) | elections | 15 ms again |
|---|---|---|---|---|---|
| `c6019fc4` | 20,200 to 32,800 | 0.000% | **197 to 311**; up to 688 in the first second | 0 | **not within 2 s**, the aim |
| release 4 | 1,000 to 5,800 | 32 to 49% | most failed | 0 | not within 2 s |

Five times a group's usual load [was no overload](../storms.md#numbers): no call failed, and p99 stayed under 11 ms.

`go run ./tools/measure --secure crowd 5000 --sessions 3000 --ballast 0` connects 5,000 TLS clients at once, with timeouts of 500 ms. With `--cores 6` on ten cores, which leaves four to the voters of `d92b98dd`, [all got in](../crowds.md#beside-939c3e24) within 4.5 s in three runs, while other clients' write p99 was **16 to 30 ms**. The release let in at most 256.

## One large group

    go run ./tools/measure --secure --max-store-mib 6000 large five restart rebuild --plain --reads 1 --writes 1 --sessions 1000000 --duration 50s

That is the first row, which [ran three times](../large-restarts.md#faulting-memory-in-on-another-core); its last two columns and its brackets are from one earlier run. [The others](../sizing.md#one-group-of-45-million-sessions) ran once each, and briefly. Files were cached, and release 4 is in brackets.

| sessions, writes a second | MiB stored; in memory; on disk | write p99, ms | all five restart, s (aim: 3, plus 2 a GiB) | one restarts | one is rebuilt |
|---|---|---|---|---|---|
| 1,000,000 × 1 KiB, 16,000 | 1,260; 1,655; 2,920 | 9.9 to 11.9 | **5.5 to 6.0** (20.0) | 7.8 (6.6) | 20 (20) |
| 48,600 × 4 KiB, 270 | 201; 388; 500 | 10.0 (8.8) | 0.9 (4.5) | 1.0 (2.8) | 12 |
| 486,000 × 4 KiB, 2,700 | 2,009; 2,303; 3,608 | 9.7 (8.2) | 2.2 (22.6) | 2.7 | |
| the same, on a starved host | 1,997; 2,912; 5,046 | **5,014; calls failed** | **11.3** | 11.0 | 67 |

A follower that needed a snapshot took **2.2 to 2.5 times its data** in memory. It is **calculated,** not measured, that 45 million sessions of 4 KiB at 850,000 commands a second need 120 groups of 375,000, 56 pairs of witnesses, and 3 TiB of memory.

## Power cuts

A killed process keeps its page cache, so only a real cut tests a sync. At `575c445`, before witnesses, one to five virtual machines under four loaded groups lost power **19 times** in four minutes.
**No saved write was lost, no answer was wrong, and every group came back with no operator,** as judged by [`muster drill check`](../../docs/evidence/drills.md#on-a-fleet-of-your-own). The longest gap in a group's writes was 9.8 s, and 280,825 calls failed.
Such cuts tear no 4 KiB block; `storage.TestPowerCutAtEveryOperation` cuts at finer points.
