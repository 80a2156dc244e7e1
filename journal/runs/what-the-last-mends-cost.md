# What the last mends cost

**They showed no cost on a quiet host.** Builds ran in turn on a virtual machine with 32 AMD EPYC cores that ran nothing else. No answer was wrong, and no run was discarded.

    tools/measure/targets.sh peak --duration 15s
    go test -tags full ./test/programs -run '^$' -bench Throughput/pipelined -benchtime 1x

| one group, offered 300,000 a second | build | write p99, ms | failed calls | cores stolen |
|---|---|---|---|---|
| a host that was busy | `8efbca6e` | 19, 5,014, 123 | 0, 133,764, 0 | 0.00, 2.48, 0.10 |
| | `3beb3fe1` | 1,843, 2,621, 2,212 | 4,213, 4,497, 8,338 | 1.01, 0.12, 0.11 |
| a quiet host, with 8 s between runs | `8efbca6e` | 17.7, 15.7, 16.0, 17.7 | none | at most 0.01 |
| | `69dd8d2b` | 16.8, 19.6, 15.9, 17.9 | none | 0.00 |

In the first series the later build failed calls in all three runs, and always ran second. So the second series changed the order. Its runs agree, at 14 to 15 µs of the voters' CPU for a command. The first host's disk also made half as many flushes in the bad runs, but that is not proved to be the cause.

The proxy ran only on the busy host, where its spread hides any difference.

| thousands a second | `8efbca6e` | `3beb3fe1` |
|---|---|---|
| unpipelined | 43, 59, 72 | 73, 68, 54 |
| pipelined | 129, 112, 110 | 164, 100, 134 |
