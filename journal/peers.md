# Peers on equal terms, and the rows of the benchmark
<!-- topic: speed -->

## The problem

Valkey had been measured with no TLS, and with a few connections whatever `--clients` said. etcd is too slow to be a target, so nothing showed what a good Raft library gets from the same machine.
A row held if its writes did, though a create with aliases takes twice as long. And runs on a starved host looked like any others. [The method](../docs/evidence/method.md) describes what replaced this, and [the baseline](runs/baseline-edbca18c.md) has its first figures.

## Valkey

- **Each key keeps to one connection,** so that a row can have its 200 clients. A `SET` returns no version, so the checker needs each key's writes to be applied in the order of their sending. That sends the busiest key through one client, where Muster gets it from all.
- **TLS between members costs Valkey most of its speed.** With one group, eight clients and 40,000 commands a second on three shared cores, write p50/p99 was 287/758 ms with it and 11/32 without, for the same CPU. On 32 cores it answered under 3,200 a second of `crowd`'s 160,000 in time.
  The cause is a guess: a replica reads one record of TLS, which is 16 KiB at most, and then syncs. Beating that would prove little, so `--plain-replication` keeps TLS for clients only, and the baseline has both.
- `--io-threads 4` did not help with TLS between members: 400 a second in `crowd`.
- **Each group is a cluster of its own,** unless a primary is to be killed. Forty groups as one cluster had not finished a run of 5 s within a minute.

## Dragonboat

It is version 4 as of December 2022, which was the newest that the module proxy served. A client's requests of one tick are one frame, and a frame's writes are one entry. Its reads are answered once that entry is applied, or after a read index if it has no write.
Frames do not wait for each other. Sharing Valkey's client would have been less code, but that has one pipeline in flight, which would have charged Dragonboat for the `WAIT` that it does not need.

| its log, one run of 6 s each | `ten`: p50/p99, ms | `half` |
|---|---|---|
| Pebble, its default | 12.4/22.7 | 279/836 |
| **Tan** | 13.1/21.5 | 23/252 |

By `strace`, a lone write took 15 syncs in all with Tan, and 5 in Valkey.
Each replica is a process, as in Muster. Dragonboat is designed for many groups in one process, which would cost it less in `ten` and `forty`. That was not tried.

## The rows

- `carrier` has twelve senders, for the other rows' eight, which would have left four of them two groups each. Against servers that only answer, with 50,000 sessions in each group, it delivered all 850,000 a second, at a p50/p99 of 57/174 ms with 4.5 cores stolen.
  That took 17 µs a command, which is 14.5 of its 16 threads. By a profile at 60,000 a second, about 2.2 µs are the generator's own, for choosing, making and checking. The rest is the Go client and its system calls, so **a cheaper client is needed before `carrier` can hold.**
- `zones` passes packets through the generator's process, since not every kernel has netem. With the delay set to zero its p50/p99 was 8.5/16.9 ms, and with 2 ms 12.8/22.3. Compare it with `zones --apart 0s`, and not with `ten`.
- The measured build's own `init` now writes the fleet's folder, so that an older build can always read it.
- The table has a line for each run, and no medians, so that a bad run cannot be hidden.
