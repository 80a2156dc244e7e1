# 791258ae beside the release 939c3e24, on one machine

**Ten groups take a third less CPU. One group at 180,000 commands a second has become slower, and one storm of three went badly.** No answer was wrong in any run.

## Method
Two series, each on a fresh virtual machine with 32 AMD EPYC cores that ran nothing else. Its host had other tenants. The builds ran in turn, the release first, three times each, and no run was discarded.
Both had the client and generator of 791258ae, calling through pipelines:

    MUSTER=./muster tools/measure/targets.sh ROW --duration 10s

Each turn of the first series ran every row. The second had `peak` again, and the storm. This is how long the machine's cores waited for the host's in each turn, in seconds:

| series | 939c3e24 | 791258ae |
|---|---|---|
| first | 16.2, 5.2, 3.8 | 9.9, 10.5, **42.9** |
| second | 0.03, 0.02, 0.02 | 0.23, 0.09, 0.15 |

## Every run
Times are in ms. CPU is in µs a command, and the voters' includes the witnesses'. There was no election, and no call failed but where it says so.

| row | build | write p50 | p99 | p99.9 | read p99 | p99 of creates with aliases | voters' CPU | generator's |
|---|---|---|---|---|---|---|---|---|
| `ten` | 939c3e24 | 7.8, 7.4, 7.5 | 14.1, 13.1, 14.0 | 19.8, 18.4, 20.1 | 13.7, 12.9, 13.8 | 26.2, 25.0, 26.6 | 449, 436, 431 | 81, 77, 77 |
| | 791258ae | 7.4, 7.0, 7.1 | 14.8, 12.1, 12.0 | 19.6, 14.8, 15.2 | 14.6, 12.0, 11.9 | 25.9, 22.7, 21.9 | 285, 274, 285 | 74, 77, 82 |
| `forty` | 791258ae | 16.2, 14.8 | 38.4, 35.8 | 57.1, 54.5 | 37.9, 36.1 | 71.2, 69.6 | 166, 154 | 71, 64 |
| `four` | 939c3e24 | 10.2, 9.5, 10.0 | 21.1, 18.3, 20.6 | 32.8, 31.4, 30.3 | 21.0, 18.2, 20.6 | 39.2, 33.0, 38.9 | 84, 79, 80 | 60, 54, 58 |
| | 791258ae | 8.6, 8.4, 8.6 | 14.7, 14.0, 24.1 | 34.3, 26.1, 61.7 | 14.6, 14.0, 23.9 | 28.8, 26.6, 48.4 | 79, 75, 81 | 57, 54, 58 |
| `peak --rate 180000` | 939c3e24 | 8.3, 6.1, 6.9 | 15.4, 10.8, 12.8 | 18.6, 13.1, 15.6 | 15.4, 10.8, 12.8 | | 14, 13, 14 | 10, 8, 9 |
| | 791258ae | 9.0, 10.0, 198.7 | 14.9, 17.4, **5013.5** | 17.4, 22.0, 5013.5 | 14.9, 17.3, 2031.6 | | 17, 18, 16 | 9, 10, 29 |
| the same, second series | 939c3e24 | 6.8, 5.9, 5.6 | 32.6, 11.8, 10.4 | 41.5, 16.1, 12.5 | 32.6, 11.8, 10.4 | | 16, 13, 13 | 9, 8, 8 |
| | 791258ae | 9.7, 8.4, 7.9 | **245.8**, 36.1, 12.8 | 581.6, 387.1, 15.2 | 226.3, 29.8, 12.9 | | 18, 17, 17 | 10, 9, 8 |
| `idle` | 939c3e24 | 3.8, 3.8, 3.8 | 6.1, 6.1, 6.2 | 6.8, 6.8, 7.0 | 6.1, 6.1, 6.1 | | 145, 144, 153 | 99, 98, 96 |
| | 791258ae | 2.4, 2.5, 2.5 | 4.5, 4.6, 4.7 | 5.3, 5.6, 6.8 | 4.3, 4.6, 4.4 | | 622, 639, 650 | 121, 121, 128 |
| `ten`, `SYNC_DELAY=1.5ms` | 939c3e24 | 12.9, 12.6, 12.5 | 21.1, 19.5, 18.7 | 25.5, 23.9, 22.9 | 21.0, 19.2, 18.7 | 39.9, 36.6, 35.3 | 494, 479, 477 | 87, 84, 85 |

- In its third `peak`, 791258ae answered 177,030 a second, and 31,705 calls failed as overloaded, 25,940 of them creates. That was the turn with the busiest host.
- Each row had 45 s, which is too little for `forty`. Its first run was stopped after it had printed its report, and its third before. The release was not run on that row, since it is known to collapse.
- No time was left to run 791258ae with slow syncs. [An earlier single run](../round-interval.md) had a p99 of 18.3 ms.
- Not run: the rows `drain`, `crowd`, `half` and `etcd`, and `peak` at 300,000.

## The storm
The second command of [storms.md](../storms.md#numbers), on 791258ae alone. The figures there, for 939c3e24 and 9cfaedf7, are from another machine, so these do not isolate the last three changes.

| | first | second | third |
|---|---|---|---|
| write p99 at 8,000 a second beforehand, ms | 17.9 | 13.1 | 15.9 |
| answers a second | **14,457** | 33,215 | 28,363 |
| writes unknown, % | **7.660** | 0.000 | 0.000 |
| elections | **1** | 0 | 0 |
| emergency p99 of writes; of reads, ms | 1,704; 1,737 | 307; 393 | 166; 221 |
| emergency calls that failed | **763** | 0 | 0 |
| under 15 ms again after | 2 s | not within 5 s | 2 s |
| the most memory of a voter, MiB | 130 | 155 | 150 |

The emergency write p99 in each second, in ms:

    1180 1180 1376 1180 442 2032 1573 754 1245 2228 1638 1311 1245 1114 147 86 111 59 55 63 127 49 45 45 41 43 111 39 39 45
    819 39 41 115 39 43 45 43 45 63 37 41 45 41 39 82 41 35 35 39 70 41 59 41 41 41 63 47 35 41
    360 35 33 106 32 41 41 29 33 94 41 45 43 41 41 82 39 45 41 41 74 37 43 41 35 39 53 41 41 39

So the last three changes did not mend the first second, which had taken 442 to 623 ms.

## Left open
No logs or profiles were kept, and the disk was not timed, so the causes here are guesses.

- **The peak.** The release held 15 ms in four runs of six, and 791258ae in two. The median was higher in all six pairs, mostly by 2 to 4 ms, which a wait for the witnesses would explain.
  A lack of the host's processors does not explain the long tails, since two came in the second series. Look first at whether a short stall sets off the overload budget and the client's windows, at a rate that the group can carry.
- **The first storm** was bad for 14 s, and then became like the others. Both builds' `peak` was slow just before it, so the disk may have been.
- **`idle`** takes over four times the CPU. It has five more processes, the witnesses, and shorter rounds.
