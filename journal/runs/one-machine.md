# One machine, at 85ed324 and 1dcbc4a

These are the single runs behind some rows of [the benchmarks](one-machine-before-witnesses.md), which also give the machines and the commands.
The *private driver* is the client that was built into the first release's load generator. Runs that missed their target are in bold.

## A group at its usual load
A group's share of the whole fleet's load is 2,125 operations a second. These six groups ran side by side for 30 s, each with its clients on four cores of its own. In the first run the host was short of CPU.

| voters | clients | cores | write p99, ms |
|---|---|---|---|
| the first release | the private driver, one connection | 0.488, 0.333, 0.359 | **28.5**, 6.6, 7.7 |
| 85ed324 | the same | 0.455, 0.301, 0.328 | **24.7**, 6.7, 7.6 |
| 85ed324 | one Go client | 0.365, 0.248, 0.274 | **29.2**, 8.7, 9.5 |
| the first release | the private driver, twenty connections | 0.508, 0.355, 0.380 | **27.8**, 6.8, 8.5 |
| 85ed324 | the same | 0.477, 0.333, 0.347 | **25.7**, 6.8, 7.6 |
| 85ed324 | twenty Go clients | 0.498, 0.337, 0.377 | **29.4**, 7.2, 8.6 |

The saving of a quarter with one Go client came from [batches that the client timed](../client-batches.md). They were removed, since many clients cannot use them.

## The peak of one group
The first two columns use the same load generator, that of the first release. Each run lasted only 6 s at each rate. The host was short of CPU in the first two runs, and not in the third.

| a second | the first release: write p99, ms | 85ed324 | 85ed324, Go client | cores in the third run, in the same order |
|--:|---|---|---|---|
| 90,000 | | | 10.5, 8.3, 8.2 | 1.05 (Go client) |
| 180,000 | 13.8, 13.8, 6.5 | 9.5, **22.1**, 7.2 | **16.0**, 12.9, 10.7 | 1.88, 1.97, 1.96 |
| 220,000 | 12.1, 7.5, 6.9 | 11.8, **40.7**, 7.5 | **143, 26.9**, 9.9 | 2.09, 2.20, 2.24 |
| 260,000 | **868, 494**, 8.4 | **56.6, 15.7**, 9.4 | **1,434, 136**, 12.2 | 2.38, 2.44, 2.60 |
| 300,000 | **3,670, 2,884**, 12.4 | **35.6, 23.7**, 13.2 | | 2.57, 2.66 |

The only calls that failed were 2,312 and 755 of the first release's at 300,000. To find the greatest throughput, that generator offered 2.4 million operations in 4 s, and we divided them by the time until they were answered.

| thousands a second | the first release | median | 85ed324 | median |
|---|---|--:|---|--:|
| data on disk | 312, 309, 202, 288, 277, 315 | 299 | 291, 321, 308, 283, 276, 283 | 287 |
| data in memory | 275, 322, 326, 270, 238, 383 | 299 | 270, 257, 286, 250, 352, 361 | 278 |

The features added since the first release were to cost at most 3%. **These runs do not show that, and the cost is probably a little more.** The medians are 4 and 7% lower, though single runs differ by far more than that.
In the one quiet run, both builds held 300,000, and the newer used 3 to 5% more CPU.

In the runs of 180 s, the worst ten seconds had a write p99 of 14.8, 14.8 and 13.8 ms, and 11, 17 and 12 single seconds were over 15 ms. No call failed, and there was no election.
The largest voter held 647 MiB. The load generator and the Go client took another 2.2 to 2.6 cores; the private driver takes about 0.6 at that rate.

## Through the Go client
This is what one client process can do on four cores, over 40 real groups of 5,000 sessions. The 200 voters had the machine's other 28 cores, and kept their data in memory. Each run lasted 6 s, on 1dcbc4a.
CPU includes the generator and its checks. No call failed.

| calls a second | µs of CPU a call | write p50, ms | write p99, ms |
|--:|---|---|---|
| 100,000 | 20.2, 19.7, 20.3 | 5.2, 4.9, 5.0 | **95.7**, 9.7, 10.4 |
| 200,000 | **15.9**, 14.9, 14.3 | 6.9, 6.0, 5.9 | **64.0, 24.7, 22.0** |
| 300,000 | 12.7, 12.3, 12.6 | 14.5, 8.0, 9.6 | **111, 35.8, 49.7** |

**So it carries 200,000 calls a second, but not within 15 ms.** That tail is not new. In turn on one machine, 09afd13 had 21.6, 28.3, 24.4 and 23.0 ms, and 6579989 had 19.1, 28.7, 25.1 and 28.8, with 13 to 26% less CPU in the voters.
We have not found how much of it is the client's.

Three more runs offered 200,000, 400,000 and 200,000 a second, for 5 s each. The first step had a p99 of **64.8, 124 and 34.6** ms. In the second, the client answered 294,000, 264,000 and 282,000 a second, and failed the rest.
In the third, 2,256, 2,097 and 12,110 more calls failed, and the load did not hold.

[Earlier runs](earlier-benchmarks.md#through-the-go-client) put a *stub*, one process that only answers, in place of the voters. There the client held 200,000 a second over 40 groups, and about 150,000 over 400.
[The journal](../go-client.md) compares rueidis, go-redis and the private driver.

Redis's own client libraries take longer to find a new leader. [commands.md](../../docs/start/redis-libraries.md#settings-for-failover) has their times and their best settings.

## Rows that later runs have replaced

`OLD` is `tools/measure` built at the first release (47451f2), and `BUILD` is either commit's `muster`.

| what | result | target | commit |
|---|---|---|---|
| CPU of a group at 2,125 a second, against the first release: one client | **75, 74, 76%**, and a p99 **0.7 to 2.1 ms higher** | 70%, and no higher | 85ed324 |
| twenty clients | **98, 95, 99%**, and a p99 **0.1 to 1.6 ms higher** | the same | 85ed324 |
| a group's greatest throughput, against the first release | **4% lower** at the median, and **7%** with data in memory; single runs differ by more | at most 3% lower | 85ed324 |
| when it freezes at 2,125 a second | 83, 85, 92 ms; 88, 97, 128 if the load began about 2 s before | 200 ms | 1dcbc4a |
| 2,000 idle voters, empty | 3.4, 3.3, 3.3 cores | 4 cores | 297e7a2 |
| the same, with a session that can expire in each group | 3.95, 3.75, **4.02** cores | 4 cores | 297e7a2 |

    taskset -c 4-7 go run ./tools/measure --secure load --duration 30s --connections 1     # and 20; and with OLD --muster BUILD
    OLD --muster BUILD ladder 180000 220000 260000 300000 --duration 6s
    OLD --muster BUILD load --rate 600000 --warmup 1s --duration 3s --deadline 30s --pipeline 1024   # answered after 4 s plus the p99.9
    go run ./tools/measure --secure gap stop --rate 2125 --trials 1 --age 4s --duration 4s   # and with no --age
    go run ./tools/measure --fleet 400 marks --rate 0
