# What the fixes of feature level 4 cost in speed

**In a fleet of ten groups, the voters take nearly twice the CPU, a command takes about 3 ms longer, and write p99 has about doubled.** That is the price of making each write [wait for its mark](../bugs/a-rollback-over-the-last-second-went-unnoticed.md).
A fleet of one group has no marks, and shows no cost beyond the machine's noise. Nothing was tuned. **The figures for many machines, in [scale.md](../../docs/evidence/scale.md), are from older code.**

In each table two builds took turns, three times each, on a 32-vCPU AMD EPYC virtual machine that ran nothing else. No call failed, and no answer was wrong.

    go run ./tools/measure --secure --fleet 10 load --clients 200 --duration 15s
    go run ./tools/measure --secure load --plain --rate 180000 --duration 15s

| | `6876a3c` | `eefda3c` |
|---|---|---|
| ten groups and 200 clients, with TLS: write median, ms | 4.9, 4.8, 4.8 | 8.0, 8.9, 7.8 |
| write p99, ms | 9.2, 8.3, 7.8 | 15.4, 26.1, 17.3 |
| read p99, ms | 9.1, 8.3, 7.7 | 15.2, 25.9, 16.5 |
| their voters' cores | 5.12, 5.01, 4.95 | 9.60, 9.88, 9.71 |
| one group at 180,000 a second, with TLS: write p99, ms | 261.1, 14.0, 17.7 | 15.6, 15.6, 10.6 |
| its voters' cores | 2.89, 2.41, 2.40 | 2.49, 2.52, 2.20 |

The host kept the machine waiting during the last two runs of `eefda3c` with ten groups. The first run of `6876a3c` with one group stalled, as it has in most of these series. Reads pay as much as writes, since a read waits for the writes that were committed before it.
**So ten groups on one machine now miss the aim of 15 ms, which they used to meet with room to spare.** `unmarked_writes = "allow"` turns the wait off, and lets a rollback over the last second go unnoticed. That setting was not timed.

Runs of 15 s cannot show what [the longer memory of IDs](../bugs/repeat-outlives-the-window.md) takes, which is 1.8 times as much room for replies. Restarts, moves and idle fleets were not timed.

## Earlier builds

| | `6876a3c` | `1e90483` |
|---|---|---|
| ten groups and 200 clients, with TLS: write median, ms | 4.8, 4.6, 4.6 | 7.2, 7.5, 7.1 |
| write p99, ms | 8.6, 7.9, 7.6 | 15.3, 15.2, 14.1 |
| read p99, ms | 8.4, 7.7, 7.6 | 14.8, 14.9, 14.2 |
| their voters' cores | 5.06, 4.66, 4.49 | 8.87, 9.06, 8.89 |
| one group at 180,000 a second, with TLS: write p99, ms | 186.4, 12.2, 13.4 | 13.9, 12.7, 18.7 |
| its voters' cores | 2.88, 2.30, 2.29 | 2.41, 2.27, 2.44 |

The host was busy during the first run of `6876a3c` with one group.

`4a8b398` is from before [new leaders and handoffs passed held writes](../bugs/a-held-write-stopped-a-whole-group.md), which added no cost that these runs can show.

| | `6876a3c` | `4a8b398` |
|---|---|---|
| ten groups and 200 clients, with TLS: write median, ms | 4.6, 4.6, 4.6 | 7.7, 8.2, 7.2 |
| write p99, ms | 9.7, 8.4, 7.7 | 16.4, 21.5, 14.0 |
| read p99, ms | 9.4, 8.2, 7.6 | 15.9, 21.1, 14.1 |
| their voters' cores | 4.48, 4.65, 4.43 | 9.18, 9.71, 8.84 |
| one group at 180,000 a second, with TLS: write p99, ms | 13.4, 15.6, 13.2 | 14.9, 16.2, 12.9 |
| its voters' cores | 2.18, 2.44, 2.21 | 2.40, 2.47, 2.16 |

The host was busy during the second run of `4a8b398`.

In the next tables the one group ran without TLS. `38f3bf2` is the first build that was timed with the wait for marks.

| | `6876a3c` | `38f3bf2` |
|---|---|---|
| ten groups: write p99, ms | 8.7, 7.5, 7.4 | 15.3, 14.5, 13.8 |
| their voters' cores | 4.54, 3.81, 4.06 | 8.88, 9.03, 8.81 |
| one group: write p99, ms | 46.6, 10.8, 12.4 | 10.7, 10.9, 13.1 |
| its voters' cores | 2.64, 2.20, 2.41 | 2.17, 2.27, 2.39 |

`74f4657` does not wait for marks. It has the other fixes on the path of a write: the longer memory of IDs, the entries that record each voter's progress, and the refusal of writes once marks are overdue.

| | `6876a3c` | `74f4657` |
|---|---|---|
| ten groups: write p99, ms | 9.5, 7.6, 7.3 | 8.1, 8.2, 7.5 |
| their voters' cores | 5.11, 4.25, 3.80 | 4.69, 5.04, 4.23 |
| one group: write p99, ms | 32.5, 12.5, 11.5 | 10.7, 11.2, 12.4 |
| its voters' cores | 2.71, 2.21, 2.27 | 2.16, 2.18, 2.10 |

The host was busy during the first run of `6876a3c` in that table. Without that run, the ten groups took about 15% more CPU with those fixes, so a cost of that size is not ruled out.
