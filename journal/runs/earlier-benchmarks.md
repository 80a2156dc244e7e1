# Benchmarks between the first release and now

These figures were once in [docs/evidence/benchmarks.md](../../docs/evidence/benchmarks.md), which now has later runs of most of the same things. They were taken in the way that it describes, on
32-vCPU AMD EPYC virtual machines unless they say otherwise, and no answer was wrong. Those that missed their target are in bold. [The first release's](first-benchmarks.md) are older still.

## One group
The runs at a fixed rate lasted 20 s each. Cores are those of the five voters; one figure is the median.

| what | result | target | commit | client |
|---|---|---|---|---|
| one group, 90,000 a second | write p99 9.1, 8.4, **64.8** ms; 1.2 cores | 15 ms | 8bd1907 | Go client |
| 140,000 | 9.3, 9.0, 13.8 ms; 1.7 cores | 15 ms | 8bd1907 | Go client |
| 180,000 | 11.4, 9.9, 9.9 ms; 2.2 cores | 15 ms | 8bd1907 | Go client |
| 220,000 | **27.5**, 13.5, 12.4 ms; 2.6 cores | 15 ms | 8bd1907 | Go client |
| the first release, 90,000 | 6.8, 6.9, 7.0 ms; 1.2 cores | 15 ms | 47451f2 | private driver |
| 180,000 | 8.8, 6.7, 7.3 ms; 2.1 cores | 15 ms | 47451f2 | private driver |
| the first working version, 90,000 | 8.9, 10.5, 10.8 ms; 4.5 cores | 15 ms | c06113b | private driver |
| etcd, 14,000 | 9.1, 11.6, 9.5 ms; 7.2 cores | 15 ms | etcd 3.7.4 | etcd's |
| 18,000 | 11.3, 12.6, 11.8 ms; 7.7 cores | 15 ms | etcd 3.7.4 | etcd's |
| 22,000, on a second machine | **26.1, 21.8, 27.0** ms; 9.5 cores | 15 ms | etcd 3.7.4 | etcd's |
| pause in writes at 90,000 a second, when the leader is killed | 35, 80, 44 ms | 300 ms | 3d2710f | Go client |
| when it freezes | 101, 96, 111 ms | 200 ms | 3d2710f | Go client |
| when it gets SIGTERM | 12, 23, 14 ms | 100 ms | 3d2710f | Go client |
| when it is replaced by `muster replace` | 15, 13, 24 ms | 100 ms | 3d2710f | Go client |
| ready again after `kill -9` at 90,000 a second: a follower | 1.9, **2.2, 2.1** s | 2 s | 3434f18 | Go client |
| the leader | 1.9, **2.1**, 1.9 s | 2 s | 3434f18 | Go client |
| all five | 4.0, 3.7, 4.0 s | 5 s | 3434f18 | Go client |
| one group at 2,125 a second, its share of a fleet | write p99 8.0, 8.2, 7.9 ms; **0.21, 0.23, 0.21** cores | 70% of 47451f2's 0.26, 0.30, 0.30, at no more than its 6.1 ms | e0c4bd1, as in [client-batches.md](../client-batches.md) | Go client |

At 180,000 a second the load generator and the Go client took another 2.4 cores, and the private driver 0.6.

- **One run at 90,000 a second had a p99 of 65 ms,** with no election and no failed call. We do not know why. The same processes then held 140,000, 180,000 and 220,000.
- **Writes take longer than in the first release's figures:** 1 to 1.5 ms more at the median, and about 3 ms more at p99 at 180,000. These runs cannot separate the Go client's share of that from the voters'. [Later ones](../client-delay.md) found the client's, and removed its pause.

## Through the Go client
This is what one client process can do on four cores, with TLS (`tools/table.sh client` at 7e1e60d, but in runs of 4 to 8 s and with data in memory). CPU includes the generator
and its checks. One machine cannot run 400 groups under load, so some rows use a *stub*: one process that answers in place of all the voters.

| groups | calls a second | µs of CPU a call | write p99, ms | failed |
|---|--:|---|---|---|
| 1 | 100,000 | 9.6, 12.1, 8.9 | 7.0, 11.3, 7.1 | none |
| 1 | 200,000 | 10.0, 12.1, 7.9 | **18.2, 23.0**, 11.3 | none |
| 40 | 100,000 | 19.4, 21.3, 17.8 | 12.2, 11.8, 12.2 | none |
| 40 | 200,000 | 14.8, 14.4, 12.4 | **36.6, 17.8**, 11.0 | none |
| 40, a stub | 200,000 | 12.9, 11.2, 9.9 | 14.6, 10.6, 10.0 | none |
| 400, a stub | 100,000 | 30.5, 27.4, 22.5 | **17.8**, 12.6, 10.0 | none |
| 400, a stub | 200,000 | **19.6, 18.5, 18.4** | **48.4, 28.5, 30.2** | none |
| 1, overloaded | 400,000 | | | 219,000, 234,000 and 231,000 a second were answered, and the rest failed |

Since then the client [pauses less](../client-delay.md). In these runs of 5 s, the clients of cbf516d (before) and d60faf7 (after) took turns on 8-vCPU AMD EPYC virtual machines,
with `measure --secure --cores 4 ladder RATE`. No call failed, and no answer was wrong.

| groups | calls a second | write p50 before; after | write p99 before | write p99 after | µs a call before | µs a call after |
|---|--:|---|---|---|---|---|
| 1 | 200,000 | 3.9, 3.1, 3.0; 3.2, 3.1, 3.1 | **22.7**, 14.1, 7.8 | 6.8, 7.5, 8.0 | 11.4, 9.3, 7.7 | 8.3, 8.3, 7.2 |
| 1, on a second machine | 200,000 | 3.0, 2.9, 3.1; 3.0, 3.1, 3.1 | 7.3, 7.5, 7.3 | 7.2, 7.2, 7.1 | 7.5, 7.6, 6.4 | 7.6, 7.1, 6.2 |
| 1, a stub | 200,000 | 3.4, 3.9, 4.0; 4.2, 5.1, 5.1 | 5.7, 10.1, 12.0 | **15.5**, 12.7, 10.5 | 6.2, 8.2, 9.2 | 7.7, 10.6, 10.8 |
| 40, a stub | 85,000 | 4.2, 4.3, 4.3; 3.1, 3.6, 3.3 | 6.7, 6.8, 6.8 | 5.8, 6.0, 5.8 | 10.8, 13.7, 15.6 | 10.4, 15.2, 13.1 |
| 40, a stub | 200,000 | 4.9, 5.4, 4.9; 3.3, 3.6, 3.4 | 8.1, **15.8**, 8.1 | 7.9, 10.2, 7.7 | 7.8, 11.6, 8.1 | 8.9, 12.2, 10.3 |
| 400, a stub | 150,000 | 5.7, 6.2, 6.0; 5.2, 5.2, 5.2 | 10.0, **15.4**, 13.9 | 11.3, 11.7, 10.3 | 14.9, 21.0, 19.5 | 16.3, 17.0, 15.9 |
| 400, a stub | 200,000 | 6.1, 6.5, 6.5; 5.5, 5.9, 5.4 | **22.3, 21.9, 23.4** | **15.9, 19.6, 15.0** | **15.8, 16.5, 16.4** | 14.5, **16.0**, 14.4 |

So the median gains 1 to 1.5 ms over 40 groups, and at 200,000 a second that costs up to 2 µs a call. We do not know why a stub of one group got slower, when a real group did not.
At 245ece1, the stub of 40 groups had a p99 of 7.3 to 10.0 ms in four runs at 200,000 a second, and of 10.8, **16.3, 18.6** and 8.6 at 300,000. That of 400 groups had **17.0** and 13.1 at 150,000.

Offered 600,000 a second over 40 groups, it answered 392,000, 363,000 and 374,000, and failed the rest. Back at 300,000 it held again within 2 s in two of those runs, and not within 5 s in the first.
