# One machine, at 4e8ea2e

These are the single runs behind the first table of [the benchmarks](one-machine-before-witnesses.md). They ran on three 32-vCPU AMD EPYC virtual machines that ran nothing else, one for each of 4b2bb5a, 96341ba and 4e8ea2e.
The rows marked 96341ba also had the two small changes of 3c538bb and 4e8ea2e. Builds took turns, with the newer one's load generator and client, except that c06113b needs its own.
No answer was wrong, and no call failed. `BUILD` is a build of `muster`.

## Ten groups and 200 clients

    go run ./tools/measure --muster BUILD --secure --fleet 10 load --clients 200 --duration 15s

| | voters' cores | write p99, ms | write p99.9 | p99 of a create with three aliases |
|---|---|---|---|---|
| 2d2e0b2 | 6.66, 6.40, 6.57 | 11.8, 10.6, 9.2 | 67, 49, 13 | 21.9, 18.6, 17.7 |
| 4e8ea2e | 4.79, 4.39, 4.99 (72, 69, **76%**) | 7.6, 7.4, 7.6 | 9, 8, 9 | 13.3, 13.0, 13.6 |
| 2d2e0b2 | 6.52, 6.45, 6.22 | 10.9, 11.2, 9.6 | 42, 49, 23 | 19.3, 20.4, 18.9 |
| 4b2bb5a | 4.77, 4.74, 3.75 (73, 73, 60%) | 7.9, 7.9, 7.4 | 34, 35, 28 | 13.5, 13.8, 13.1 |

## The peak of one group

    go run ./tools/measure --muster BUILD ladder 180000 240000 --plain --duration 5s    # at 4b2bb5a; later one rate alone
    go run ./tools/measure ladder 90000 --duration 5s                                   # in a checkout of c06113b
    go run -C tools/compare -mod=mod . etcd --rate 18000 --duration 5s

| | a second | write p99, ms | voters' cores |
|---|--:|---|---|
| 2d2e0b2 | 180,000 | 11.1, 13.7, 14.1 | 2.18, 2.21, 2.30 |
| 4e8ea2e | 180,000 | 11.3, 12.2, 11.7 | 2.21, 2.23, 2.15 |
| c06113b | 90,000 | 8.4, 7.8, 8.5 | 4.46, 4.56, 4.49 |
| etcd 3.7.4 | 18,000 | 11.1, 10.9, 10.8 | 7.79, 7.75, 7.77 |
| 2d2e0b2 | 180,000 | 10.4, 13.7, 12.4 | 2.07, 2.19, 2.05 |
| 4b2bb5a | 180,000 | 12.4, 11.9, 10.4 | 2.13, 2.21, 1.97 |
| 2d2e0b2 | 240,000 | 13.1, 14.0, 11.6 | 2.54, 2.64, 2.43 |
| 4b2bb5a | 240,000 | **17.8, 35.8, 19.7** | 2.67, 2.81, 2.47 |
| 2d2e0b2 | 240,000 | **40, 18.2, 225, 1,245**, 14.9, 13.4 | 2.74, 2.63, 2.89, 2.91, 2.70, 2.59 |
| 96341ba | 240,000 | **71, 17.7, 1,204, 1,319, 46**, 14.4 | 2.80, 2.72, 2.98, 2.97, 2.78, 2.64 |
| the same, with twice the `inFlightBudget` | 240,000 | **21, 86, 1,335, 2,130, 21, 20** | 2.60, 2.80, 2.92, 2.97, 2.75, 2.76 |

At 180,000 there is no difference. **At 240,000 the newer code is worse** in eight pairs of nine, with 2 to 6% more CPU. So its limit is a few percent lower.
The bound on a connection's work in flight is not the cause. One pair of profiles, on a busy machine, spread the extra time over reading commands and writing records, with no large item.

### Where the extra work is

Instruction counts found one item. To keep its count of aliases, the table parsed both the old and the new record on every rewrite, on all five voters. Since e4881ab it reads only as far as their labels.
These are instructions for each command, from the difference between 1,000 and 2,000 iterations of a test binary. Each is one count, and look-ups in Go's maps alone differed by 20 between two of them.

    GOMAXPROCS=1 GOGC=off GODEBUG=asyncpreemptoff=1 valgrind --tool=cachegrind --cache-sim=no BINARY -test.run - -test.bench NAME -test.benchtime 1000x

| benchmark | 2d2e0b2 | before | e4881ab |
|---|--:|--:|--:|
| `Store/sessions=22500$` of package `session`: the store alone | 3,442 | 3,724 | 3,614 |
| `SteadyLoad$` of package `frontend`: parsing, the store and the reply | 6,793 | 7,294 | 7,120 |

**That removes a little over a third of the extra instructions, and 5% remain.** They are spread over fair shares (about 70 a command), the remaining look at the labels, and checks of types and levels.

Four builds then took turns at 240,000, on an EPYC that ran nothing else. No answer was wrong, and no call failed.

| | write p99, ms | median | voters' cores | median |
|---|---|--:|---|--:|
| 2d2e0b2 | **541, 21.0**, 14.6, **19.1, 18.9, 22.1** | 20 | 3.71, 2.81, 2.70, 2.65, 2.73, 2.63 | 2.72 |
| 575c445 | **23.6, 20.0, 18.9, 22.3, 31.5, 414** | 23 | 2.77, 2.78, 2.66, 2.87, 2.81, 2.95 | 2.80 |
| with the change of e4881ab | **16.6, 88, 21.8, 15.4, 53, 22.7** | 22 | 2.65, 3.05, 2.72, 2.62, 2.81, 2.65 | 2.69 |
| with that, and values prefetched | **26.9, 18.2, 19.7, 18.6, 72, 83** | 23 | 2.96, 2.71, 2.63, 2.75, 2.85, 2.80 | 2.78 |

The builds differ by less than their runs do, so **this shows neither a gain nor that the peak is back to that of 2d2e0b2.** Three other changes were tried and dropped:

- **Prefetching the whole record of each read.** In profiles, writing replies fell by about 560 samples of the loop's 12,500 and prefetching rose by 390. The last row shows no gain.
- **Writing a reply's digits in place,** without `strconv`. It took 623 and 574 samples against 657 and 610, and the whole loop's count fell as much between those runs.
- **Reading a record's three numbers with one check of length** saved at most 45 instructions of 7,120, for less plain code.

## Failovers

[The frozen leader's gaps](../slow-groups.md#the-result) are those of 96341ba. In the same runs, a client whose connections to the leader fell silent had a longest call of 694, 700 and 694 ms,
and 697, 691 and 692 when the follower that relayed for it froze. Every write was applied once. The variant of that test that uses packet filters was skipped there.

    go test ./client -v -run ServedExactlyOnce

## An idle fleet

    go run ./tools/measure --secure --fleet 400 idle --duration 10s --settle 15s --readings 8    # 6s at 4b2bb5a

Each row is one fleet of 400 groups. The later readings are with 1,000 aliases in each group and 200 consumers.

| | cores when empty | eight readings in a row | their mean |
|---|--:|---|--:|
| 4b2bb5a | 7.23 | 5.07, 4.34, 4.78, 5.06, 4.52, 4.97, 6.36, 5.73 | **5.10** |
| 4e8ea2e | 4.57 | 4.11, 4.98, 5.51, 4.00, 6.69, 6.06, 3.62, 3.86 | 4.85 |
| 4e8ea2e | 1.89 | 4.39, 5.29, 4.04, 4.25, 8.50, 5.23, 4.65, 4.46 | **5.10** |
| 4e8ea2e | 2.84 | 4.70, 4.92, 5.02, 4.69, 7.28, 4.86, 4.34, 4.80 | **5.08** |

**So the fleet is at its aim of 5 cores, and not under it.** Every fleet's highest reading came about two minutes after the consumers began to connect. That is probably the collection that Go forces every two minutes.

In a profile of 30 such groups at 4b2bb5a, sending was 17% of the CPU, the runtime's monitor thread 13%, gossip and the collector 7% each, reading the process's memory use 5%, the users' file 4%, and trimming buffers 3%.
4e8ea2e makes that read of memory use without waking the monitor. These runs are too noisy to show whether it gained anything.
