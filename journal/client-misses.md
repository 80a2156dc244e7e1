# A client that waits less for memory
<!-- topic: the Go client -->

[The client on one thread](client-on-one-thread.md) and the generator took 10 to 13 µs a command in `carrier`, and may have about 7.

## The problem

The profile was flat, so its samples were counted by source line. Nearly every line at the top was the first use of some object. A chain of pointers on the same virtual machine took:

| memory | small pages | huge pages |
|---|--:|--:|
| 8 MiB | 182 ns | 172 |
| 32 MiB | 307 | 175 |
| 512 MiB | 546 | 296 |

So a command's 10 µs are some thirty misses, one after the other. With 200 clients each command has a packet of its own, and took 32 to 39 µs: a connection is about fifteen objects, from the group to the key of TLS, and each leads to the next.
Both loads fit one model, of about 5.5 µs a command and 30 for each packet with its reply.

## What was done

| change | where |
|---|---|
| The calls in flight are a ring, so all that one read answers are fetched together. In a list each led to the next. | `inflight.go` |
| A connection's objects are listed once, those inside `crypto/tls` too, and fetched together before a packet. | `cacheline/footprint.go` |
| Idle calls belong to a processor and not to a pipeline, so blocking calls have them too. Connections share their room for input. | `stock.go`, `socket.go` |
| The generator checks sixteen answers at a time, and a lane that has fallen behind flushes after every 256 calls. | `target/async.go`, `lane.go` |
| Calls that are held are sent by their pipeline. The watchdog had woken every such group each 10 ms, and a pipeline had only 1 ms to come back. | `spacing.go` |
| The generator's heap is touched and merged into huge pages before it measures. The peers' generator is the same. | `bench/heap.go` |
