# What the fixes of feature level 4 cost in speed

No cost showed beyond the machine's noise, in these short runs. Nothing was tuned. **The figures for many machines, in [scale.md](../../docs/evidence/scale.md), are from older code.**

`6876a3c` and `74f4657` took turns, three times each, on a 32-vCPU AMD EPYC virtual machine that ran nothing else. `74f4657` has the fixes on the path of a write: the longer memory of IDs, the entries that record each voter's progress,
and the refusal of writes that no mark covers. No call failed, and no answer was wrong.

    go run ./tools/measure load --plain --rate 180000 --duration 15s
    go run ./tools/measure --secure --fleet 10 load --clients 200 --duration 15s

| | `6876a3c` | `74f4657` |
|---|---|---|
| one group at 180,000 a second: write p99, ms | 32.5, 12.5, 11.5 | 10.7, 11.2, 12.4 |
| its voters' cores | 2.71, 2.21, 2.27 | 2.16, 2.18, 2.10 |
| ten groups and 200 clients, with TLS: write p99, ms | 9.5, 7.6, 7.3 | 8.1, 8.2, 7.5 |
| their voters' cores | 5.11, 4.25, 3.80 | 4.69, 5.04, 4.23 |

The host was busy during the first run of `6876a3c`. Without that run, the ten groups took about 15% more CPU with the fixes, so a cost of that size is not ruled out.

Runs of 15 s cannot show what [the longer memory of IDs](../bug-repeat-outlives-the-window.md) takes, which is 1.8 times as much room for replies. Restarts, moves and idle fleets were not timed.
