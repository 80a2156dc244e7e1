# Many groups on one machine: 737668c3 beside 939c3e24, etcd and c06113b

**Only `idle` meets its target.** Ten groups take 49 to 62% of the release's CPU. No call failed, and no answer was wrong, in any run.

## Method
Two series, each on a fresh virtual machine with 32 AMD EPYC cores that ran nothing else. The builds ran in turn, the older first, and no run was discarded. All but c06113b had the client and generator of 737668c3.

    MUSTER=./muster tools/measure/targets.sh ROW --duration 10s

**The first series' host was very short of processors.** In turns of about 90 s, the cores waited for the host's for 453, 12 and 117 s with the release and etcd. In turns of 200 s with 737668c3, they waited for 690, 174 and 111 s.
In the second series they waited for 26 to 30 s in turns of 80. On a quiet host that is about 1 s.

Times are in ms, and CPU is the voters' and witnesses', in µs a command.

## The first series

| row | build | write p50 | p99 | p99 of creates with aliases | CPU | elections |
|---|---|---|---|---|---|---|
| `ten` | 939c3e24 | 31.0, 7.4, 11.3 | 95.2, 61.2, 42.5 | 178, 123, 63.7 | 469, 420, 501 | 0 |
| | 737668c3 | 8.2, 5.9, 7.2 | 108, 9.3, 14.4 | 188, 16.8, 26.9 | 289, 204, 271 | 1, 0, 0 |
| `ten`, `SYNC_DELAY=1.5ms` | 939c3e24 | 41.0, 11.3, 12.2 | 344, 16.5, 62.0 | 590, 31.4, 122 | 501, 398, 448 | 0 |
| | 737668c3 | 10.0, 9.3, 9.5 | 198, 15.6, 16.8 | 332, 27.1, 28.8 | 227, 184, 191 | 1, 0, 0 |
| `idle` | 939c3e24 | 5.2, 3.7, 3.8 | 16.4, 6.1, 6.1 | | 246, 129, 140 | 0 |
| | 737668c3 | 2.6, 2.3, 2.5 | 4.6, 4.2, 5.1 | | 677, 625, 670 | 0 |
| `etcd` | | 3.1, 2.6, 2.6 | 14.1, 5.0, 5.2 | | 2,201; 2,056; 2,120 | 0 |
| `forty`, for 20 s | 737668c3 | 42.0, 29.3, 16.0 | 774, 128, 651 | 1,065; 262; 885 | 179, 164, 158 | 7, 3, 19 |
| `drain`, for 30 s | 737668c3 | 150, 18.7, 18.8 | 864, 96.8, 262 | 1,245; 187; 404 | 199, 173, 167 | 37, 23, 12 |

The p99 in each ten seconds of `drain` was 950, 344 and 918; then 90, 119 and 53; then 344, 254 and 43. The first of each three is before the drain. Its 30 voters were ready again 12.1, 7.1 and 6.2 s after they were told to stop.
The release was not run on forty groups, where it is known to collapse. Loading and reading back their 900,000 sessions takes most of 35 s, which is why [a limit of 45 s](against-939c3e24.md) once ended that row.

## The second series

| row | build | write p50 | p99 | p99 of creates with aliases | CPU |
|---|---|---|---|---|---|
| `ten` | 737668c3 | 7.0, 6.4, 6.0 | 13.8, 10.7, 9.3 | 23.4, 18.9, 16.3 | 265, 245, 225 |
| `forty` | 737668c3 | 15.7, 16.1, 16.6 | 29.1, 31.2, 58.9 | 52.7, 59.1, 119 | 153, 149, 148 |
| one group at 90,000 a second | c06113b | 5.0, 4.3, 3.8 | 18.6, 11.1, 10.4 | | 52, 49, 49 |
| | 737668c3 | 7.8, 7.3, 6.5 | 16.0, 11.5, 10.9 | | 29, 26, 27 |

There was no election. The last two are `measure ladder 90000 --duration 5s`, with no TLS for clients. c06113b, the first working version, had its own private driver and no witnesses. 737668c3 had `--plain --async --clients 8`.
