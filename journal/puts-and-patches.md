# A put needs no read, and a patch is a list of splices
<!-- topic: sessions and commands -->

## The problem
A stateless gateway holds no fence, so it had to read before each write. And a function that changed one counter sent and logged its whole session.

## Puts
A put without a lookup's token gets `NEEDS`, which is not remembered, and its tokens are not among the arguments that a repeat must match. So one ID serves every attempt, from any process.
`REVOKED` could not do that, since it is remembered. But `NEEDS` then says nothing of an earlier attempt, so the Go client stays in doubt after it until it has an outcome.

The first version had `AT unix-ms`, which the leader turned into a TTL. An outage or a restore would have delayed it. A timer with `EXPIRE` keeps the instant, so `AT` was deleted.

## Patches
| a part is | for | against |
|---|---|---|
| **a run of bytes** | values stay opaque, and no stored form or read changes. `client.Diff` makes the splices | the writer must know the layout, or give `IFVERSION` |
| a named block | no read is needed to replace one | every read, event, backup and codec would have to know of blocks. It was not built |

`BenchmarkPartialWrites` changes 16 bytes of sessions of 1 KiB, with uneven keys, from 256 callers. One group and the client shared three cores of a crowded machine. The commands took turns.

| for each write, over five voters | update | patch |
|---|---|---|
| CPU, µs | 72, 62, 64 | 36, 34, 31 |
| the same with witnesses, on a busier machine | 92, 70, 79 | 44, 44, 40 |
| bytes given to `write` calls | 7,705, 6,544, 6,925 | 933, 687, 629 |
| bytes in the log's entry, without an ID | 1,059 | 53 |

Applying a patch alone takes 0.90 µs, and an update 0.76: the gain is all in sending and logging. A patch still copies the whole record, which takes 12 µs at 64 KiB. One that keeps the length could be made in place.
