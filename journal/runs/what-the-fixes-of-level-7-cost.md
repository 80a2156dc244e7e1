# What the fixes of level 7 cost a request

Nothing that these rows show. Every difference is within the spread of the runs.

`edbca18c` and `5d55f6ea` ran in turn, three times each, on a fresh virtual machine of 32 AMD EPYC cores. The later commit's generator and Go client drove both:

    go run ./tools/versus --other edbca18c idle ten four half

Times are in ms. No call failed, and the host stole at most 0.2 cores. Only `idle` holds, for either build.

| row | build | write p50 | write p99 | create p99 | servers' µs |
|---|---|---|---|---|---|
| `idle` | edbca18c | 2.7, 2.6, 2.7 | 4.6, 4.7, 5.0 | | 731, 722, 730 |
| | 5d55f6ea | 2.4, 2.8, 2.6 | 4.3, 5.0, 4.5 | | 677, 768, 725 |
| `ten` | edbca18c | 6.9, 6.2, 6.3 | 13.1, 10.1, 10.9 | 23.4, 19.1, 19.7 | 267, 257, 247 |
| | 5d55f6ea | 6.1, 6.5, 6.2 | 10.1, 11.0, 10.0 | 18.9, 20.7, 18.8 | 237, 257, 239 |
| `four` | edbca18c | 8.4, 8.6, 8.1 | 15.5, 17.5, 14.5 | 32.4, 38.1, 31.6 | 85, 86, 82 |
| | 5d55f6ea | 7.6, 8.9, 8.1 | 12.7, 17.9, 14.0 | 26.9, 36.6, 29.4 | 77, 88, 82 |
| `half` | edbca18c | 14.1, 13.4, 12.9 | 28.9, 23.9, 23.0 | | 21, 20, 20 |
| | 5d55f6ea | 12.5, 14.3, 13.2 | 22.0, 24.8, 24.7 | | 20, 20, 20 |

The fixes were timed only together. These rows do not use the proxy, lookups, moves or two zones, whose costs are in their own files.
