# The final figures of release 7

**Busy groups are far quicker than edbca18c's, but `bursty` is slower, and `four` costs a sixth more CPU.** Neither was traced. Counting creates, `idle` is the only steady row that holds 15 ms. No answer was wrong.

## Method

The code is 8dd3dede. A later fix changed how a voter starts on foreign storage, which no run does. Three fresh virtual machines, each with 32 AMD EPYC cores and 128 GiB, ran nothing else, but their hosts had other tenants. The first ran the steady loads up to `peak`, the third the last four events, and the second the rest.
Each run had a fresh fleet, and was `tools/measure/targets.sh ROW`, as `tools/versus` calls it. This tree's generator and Go client drove every store but c06113b, which has its own `tools/measure`, with no TLS for clients, no witnesses and no aliases. Valkey was 9.1.0, and *eased* is `--plain-replication --no-rewrite`.

Times are in ms, and a failed call counts as at least 5 s. Within a cell, runs are listed in the order in which they ran, and one figure stands for several that were the same. None was repeated or left out.

## Steady loads

The two builds ran in turn. To save time, edbca18c did not run the last two rows, in which [it is known to collapse](the-second-redesigns-beside-edbca18c.md). `carrier` at full size [last ran at 407742d7](../where-the-time-goes.md).

| row | build | thousands a second | write p50 | p99 | creates' p99 | failed | servers + client, µs | cores stolen |
|---|---|---|---|---|---|---|---|---|
| `idle --duration 6s` | edbca18c | 2 | 2.8, 2.9, 3.1 | 5.6, 5.7, 5.8 |  | 0 | 726+133, 746+139, 747+138 | 0.0 |
|  | release 7 | 2 | 3.0, 2.8, 2.8 | 5.8, 5.7, 5.4 |  | 0 | 683+139, 661+136, 645+134 | 0.0 |
| `ten --duration 6s` | edbca18c | 21 | 6.4, 6.2, 6.4 | 10.7, 10.6, 10.6 | 18.4, 18.4, 18.8 | 0 | 247+61, 243+59, 240+60 | 0.0 |
|  | release 7 | 21 | 6.0 | 10.5, 8.9, 9.2 | 18.8, 15.8, 16.8 | 0 | 239+57, 238+56, 235+58 | 0.0 |
| `zones --duration 6s` | edbca18c | 21 | 12.0, 12.3, 12.2 | 18.0, 18.4, 18.0 | 32.1, 33.3, 32.3 | 0 | 264+111, 280+116, 267+112 | 0.0 |
|  | release 7 | 21 | 9.2, 8.8, 8.9 | 14.5, 13.2, 13.6 | 26.2, 24.1, 24.6 | 0 | 307+120, 285+115, 289+114 | 0.0 |
| `four --duration 6s` | edbca18c | 85 | 8.3, 8.0, 7.9 | 13.9, 13.8, 13.2 | 24.3, 24.2, 22.8 | 0 | 80+39, 76+37, 75+37 | 0.0 |
|  | release 7 | 85 | 8.3, 8.0, 8.7 | 14.5, 13.7, 15.3 | 24.8, 23.0, 26.2 | 0 | 90+40, 87+39, 91+42 | 0.0 |
| `crowd --duration 6s` | edbca18c | 160 | 16.6, 25.7, 16.6 | 32.4, 749.6, 31.9 |  | 0, 152, 0 | 22+13, 21+15, 22+13 | 0.0 |
|  | release 7 | 160 | 10.9, 10.9, 10.8 | 16.5, 16.1, 16.4 |  | 0 | 26+17, 27+17, 27+17 | 0.0 |
| `forty --duration 6s` | edbca18c | 85 | 14.7, 48.9, 15.1 | 27.9, 158.7, 28.5 | 49.9, 286.7, 49.9 | 0 | 166+51, 223+48, 160+51 | 0.0, 0.1, 0.0 |
|  | release 7 | 85 | 13.0, 13.4, 12.0 | 33.0, 28.5, 23.7 | 51.7, 44.3, 36.9 | 0 | 164+51, 161+53, 155+50 | 0.0, 0.1, 0.0 |
| `bursty --duration 20s` | edbca18c | 26, 25, 25 | 8.1, 8.2, 8.8 | 33.3, 31.5, 32.4 | 61.4, 56.8, 59.4 | 0 | 286+62, 286+61, 303+66 | 0.0 |
|  | release 7 | 25, 26, 26 | 8.1, 8.2, 8.2 | 52.2, 60.9, 36.9 | 88.1, 99.8, 65.0 | 0 | 299+65, 294+66, 298+63 | 0.0 |
| `peak --duration 6s` | edbca18c | 298, 298, 297 | 149.5, 33.3, 87.6 | 5013.5 |  | 16082, 12111, 19020 | 11+5 | 0.0 |
|  | release 7 | 300 | 10.3, 10.4, 10.5 | 17.3, 18.8, 16.4 |  | 0 | 14+5 | 0.0 |
| `half --values json --clients 200 --duration 6s` | release 7 | 425, 425, 424 | 16.3, 15.4, 16.1 | 33.8, 29.7, 44.8 |  | 0 | 30+20, 30+20, 31+20 | 0.4, 0.1, 0.3 |
| `carrier --sessions 50000 --duration 10s` | release 7 | 849, 850, 850 | 872.4, 26.2, 23.4 | 2768.9, 184.3, 235.5 | 5013.5, 495.6, 1089.5 | 3405, 0, 44 | 20+10, 19+10, 19+10 | 1.6, 0.3, 0.2 |

## One group, at rising rates

These are single runs of `peak --rate RATE --duration 3s --warmup 1s`. For the two releases at 300,000, the drawing has the runs of `peak` above.

| store | offered, thousands | thousands a second | write p50 | p99 | failed | servers + client, µs | cores stolen |
|---|---|---|---|---|---|---|---|
| release 7 | 10 | 10 | 3.5 | 6.4 | 0 | 220+46 | 0.0 |
| release 7 | 40 | 40 | 4.8 | 8.1 | 0 | 67+15 | 0.0 |
| release 7 | 90 | 90 | 7.0 | 12.2 | 0 | 36+9 | 0.0 |
| release 7 | 180 | 180 | 9.4 | 14.8 | 0 | 21+6 | 0.0 |
| edbca18c | 10 | 10 | 3.4 | 6.3 | 0 | 201+44 | 0.0 |
| edbca18c | 40 | 40 | 5.1 | 8.7 | 0 | 55+15 | 0.0 |
| edbca18c | 90 | 90 | 8.3 | 13.1 | 0 | 28+9 | 0.0 |
| edbca18c | 180 | 180 | 9.8 | 17.7 | 0 | 18+6 | 0.0 |
| c06113b | 10 | 10 | 2.5 | 4.0 | 0 |  | 0.0 |
| c06113b | 40 | 40 | 2.9 | 4.5 | 0 |  | 0.0 |
| c06113b | 90 | 90 | 3.7 | 9.2 | 0 |  | 0.0 |
| c06113b | 180 | 180 | 6.2 | 16.0 | 0 |  | 0.0 |
| c06113b | 300 | 300 | 460.8 | 1187.8 | 0 |  | 0.0 |
| Valkey, eased | 10 | 10 | 3.9 | 7.3 | 0 | 120+70 | 0.0 |
| Valkey, eased | 40 | 40 | 4.8 | 8.3 | 0 | 37+18 | 0.0 |
| Valkey, eased | 90 | 90 | 8.2 | 15.2 | 0 | 20+9 | 0.0 |
| Valkey, eased | 180 | 180 | 610.3 | 1908.7 | 0 | 11+5 | 0.0 |
| Valkey, eased | 300 | 300 | 2228.2 | 4046.8 | 0 | 7+3 | 0.0 |
| etcd | 10 | 10 | 4.2 | 9.7 | 0 | 746+241 | 0.0 |
| etcd | 40 | 40 | 372.7 | 1204.2 | 0 | 232+72 | 0.4 |
| etcd | 90 | 72 | 3981.3 | 5013.5 | 54738 | 136+42 | 0.6 |
| Dragonboat | 10 | 10 | 3.3 | 4.9 | 0 | 456+70 | 0.0 |
| Dragonboat | 40 | 40 | 3.9 | 31.2 | 0 | 131+23 | 0.0 |
| Dragonboat | 90 | 90 | 4.7 | 42.8 | 0 | 64+11 | 0.0 |
| Dragonboat | 180 | 180 | 5.0 | 74.2 | 0 | 33+6 | 0.0 |
| Dragonboat | 300 | 301 | 6.5 | 118.3 | 0 | 23+4 | 0.0 |

## The most that four groups hold

These are single runs of `half --clients N --rate RATE --duration 3s --warmup 1s`. A bisection chose among rates that lie a factor of 1.4 apart. A rate holds if write p99 is under 15 ms and no call fails.

| clients | store | offered, thousands | thousands a second | write p50 | p99 | failed | servers + client, µs | cores stolen |
|---|---|---|---|---|---|---|---|---|
| 8 | release 7 | 160 | 160 | 9.5 | 15.9 | 0 | 46+9 | 0.0 |
| 8 | release 7 | 28 | 28 | 4.4 | 8.3 | 0 | 165+31 | 0.0 |
| 8 | release 7 | 56 | 56 | 5.8 | 10.2 | 0 | 107+19 | 0.0 |
| 8 | release 7 | 80 | 80 | 6.9 | 11.6 | 0 | 79+14 | 0.0 |
| 8 | release 7 | 113 | 113 | 8.8 | 14.5 | 0 | 59+11 | 0.0 |
| 8 | Valkey, eased | 56 | 56 | 7.6 | 13.7 | 0 | 64+29 | 0.0 |
| 8 | Valkey, eased | 226 | 226 | 14.1 | 24.8 | 0 | 21+8 | 0.0 |
| 8 | Valkey, eased | 113 | 113 | 8.4 | 16.1 | 0 | 35+15 | 0.0 |
| 8 | Valkey, eased | 80 | 80 | 8.3 | 14.7 | 0 | 44+19 | 0.0 |
| 200 | release 7 | 80 | 80 | 8.3 | 13.7 | 0 | 96+43 | 0.1 |
| 200 | release 7 | 226 | 226 | 15.3 | 24.2 | 0 | 53+30 | 0.0 |
| 200 | release 7 | 113 | 113 | 9.3 | 15.9 | 0 | 77+37 | 0.0 |
| 200 | Valkey, eased | 28 | 28 | 6.9 | 14.1 | 0 | 133+135 | 0.0 |
| 200 | Valkey, eased | 160 | 160 | 18.0 | 36.1 | 0 | 32+42 | 0.0 |
| 200 | Valkey, eased | 56 | 56 | 8.6 | 20.4 | 0 | 76+92 | 0.0 |
| 200 | Valkey, eased | 40 | 40 | 7.2 | 15.2 | 0 | 99+114 | 0.0 |

## Events

These are single runs of the commands in `tools/measure/events.sh`, with the changes shown.

| event | changed | result | failed | cores stolen |
|---|---|---|--:|--:|
| `kill` | | gaps of 27, 22 and 17, of which 16, 13 and 7 after the election | 0 | 0 |
| `freeze` | `--duration 24s` | gaps of 126, 185 and 315, of which 68, 41 and 33 after the election. The longest call took 494 | 0 | 0 |
| `rebuild` | `--duration 45s` | ready after 12.4 s on links of 407 Mbit/s. p50/p99 went from 4.5/9.2 to 6.6/30.6 | 0 | 0 |
| `burst` | | p99 9.9 before, 2,023 during, 770 in the next second, and 12.5 in the four after that | 11 creates | 0 |
| `storm` | | emergency writes' p99 58.9, and 119 in the first second; none failed. Goodput was 23,319 a second. The others' p99 was 17.0 before, and 498 in the 5 s after | 807,677, and 103 after | 0 |
| `drain` | `--calm 6s --duration 26s` | stopped at 6.0 s, and ready at 15.5. p99 in each second: 37 188 393 164 127 131, then 70 27 115 26 29 131 344 295 180 35, then 25 to 31. Creates' p99 442 | 0 | 0.2 |
| `restart` | `--duration 5s --span 22s` | 1,204 MiB stored. The restart took 3.2 s, with p50/p99 6.0/11.0. The rebuild took 14.8 s, of which 11.4 until the snapshot was installed, with 5.0/8.8, in at most 1,591 MiB | not shown | 0 |
| `rolling` | `--turn 6s` | p99 in each turn 25, 26, 34, 36 and 38, and 41 in the worst ten seconds. Gaps of 35, 41, 45, 67 and 55. Creates' p99 43 to 57 | 0 | 0.3 |
| `wave` | | p99 10.6, and the longest call 26. All were heard within 4.2 s | 0 | 0 |
| `resize` | | 13.7 and 16.7 s, for plans of at least 10 and 12. p99 19.5 in the worst ten seconds, and the longest call 186. Creates' p99 58 | 0 | not kept |
| `freeze-large-values` | `--duration 24s` | gaps of 85, 167 and 307 | 0 | 0 |
| `freeze` | | gaps of 152, 164 and 118, of which 44, 56 and 48 after the election. The longest call took 218 | 0 | 0 |
| `ttls` | | at first **no result:** the group was full at the script's `--max-store-mib 3000`. With 6000, at `627f3f47`: 3,302 MiB stored, write p99 9.2 ms at 32,000 a second, no failed call and no election. It does not print the longest turn | | |
| `kill-large` | `--duration 24s` | gaps of 44, 39 and 85 | 8,037 | 4.7 |
| `freeze`, on edbca18c | `--duration 24s` | gaps of 217, 211 and 317 | 0 | 1.1 |

`freeze` ran twice because the gaps grew when freezes came 8 s apart, and not 15. edbca18c's third gap was as long. The drain's worst second came before any voter stopped, and its cause was not traced.
There was no time for `calm`, or for `carrier` at 400,000 a second from a fresh load.
