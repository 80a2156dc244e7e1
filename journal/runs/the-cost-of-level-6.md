# What the fixes of feature level 6 cost a request

`85a9e87a` and `1a816158` ran in turn, four times each, on an idle machine of 32 cores (AMD EPYC):

    muster up --groups 3
    muster bench --sessions 30000 --rate 60000 --duration 15s

| in the order of the runs | `85a9e87a` | `1a816158` |
|---|---|---|
| write p50, ms | 7.0, 6.6, 6.3, 6.8 | 7.3, 6.4, 6.7, 6.5 |
| write p99, ms | 23.8, 12.5, 13.6, 14.1 | 17.4, 14.2, 12.8, 12.7 |
| the voters' CPU for a command, µs | 54, 49, 46, 51 | 57, 48, 51, 49 |

Any difference is within the spread of the runs. This measures all the fixes together, and covers neither the proxy, Nudsf nor a restart.

Later fixes were compared in the same way, three times each, by the CPU time of the whole run: `a2d44064` took 191, 151 and 138 s, and `385c47fb` took 159, 148 and 140 s. That too is within the spread.

The last fixes added a marker after each synced record of the log, and a check of the map before a write that takes an alias:

| in the order of the runs | `385c47fb` | `1f03d86b` |
|---|---|---|
| write p50, ms | 7.0, 6.3, 7.6 | 6.9, 6.6, 7.9 |
| write p99, ms | 15.6, 14.0, 22.0 | 19.6, 15.5, 24.3 |
| the voters' CPU for a command, µs | 54, 47, 60 | 54, 50, 62 |
| the client's, µs | 27, 28, 37 | 33, 30, 39 |

The ranges overlap, but p99 and the client's CPU were higher in each of the three pairs. So they may cost about 2 ms at p99, and 2 µs a command.
