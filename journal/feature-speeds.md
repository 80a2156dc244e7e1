# The speed of each feature
<!-- topic: the Go client -->

The standard load leaves most features out, so a slow one could go unnoticed. `go run ./tools/measure --secure --fleet 4 features --sessions 24000` uses each in turn, and checks every answer.
It is a closed loop of up to 256 callers, so most rates show the length of a round, and not a limit of the fleet.

These are medians of three runs of c1b93434, with values of 1 KiB, on an otherwise idle 32-vCPU AMD EPYC virtual machine. The voters' CPU includes the witnesses'. The proxy's own is not counted.

| | a second | p50; p99 of a call, ms | voters' µs; client's, for each |
|---|--:|---|---|
| create with a lookup | 19,900 | 12.5; 23 | 277; 47 |
| update | 38,600 | 6.4; 12 | 125; 23 |
| patch | 58,500 | 4.2; 7.3 | 57; 18 |
| get | 66,100 | 3.9; 7.1 | 26; 22 |
| sessions, by `GetMany` of 100 | 192,000 | 6.1; 11 | 11; 13 |
| find one by a lookup | 30,400 | 8.1; 11 | 55; 45 |
| find ten by a tag | 6,050 | **36; 88** | **478; 289** |
| sessions found, of 6,000 | 131,000 | 43 | 9; 14 |
| sessions counted | 540,000 | 12 | 2.5; 0.3 |
| set a timer that fires at once | 40,200 | 5.9; 13 | 185; 18 |
| events consumed | 212,000 | | 12; 8 |
| sessions, by `FenceOwner` | 964,000 | | 4.6; 0.2 |
| `SET`; `GET` by go-redis | 29,100; 65,600 | 7.4; **80** and 3.9; 6.7 | 227; 91 and 48; 53 |
| the same through the proxy | 32,800; 58,200 | 7.5; 14 and 4.2; 7.9 | 164; 55 and 32; 42 |

With 300 sessions of 64 bytes, and 1,500 of 32 KiB, single runs on four crowded cores showed no row out of proportion. An update of such a large one cost the voters 1,550 µs, and a patch 300.

## What was mended

`List` and `TakeOver` were furthest from what the voters can do, since they asked for too little in each round. A listing's pages now double from 100 to 1,024, and a take-over has 256 handovers under way in a group, where it had 32.

| sessions a second | 3bd1acbb | c1b93434 |
|---|---|---|
| `List` | 88,000, 87,500, 89,100 | 159,000, 177,000, 170,000 |
| `TakeOver` | 21,600, 20,700, 24,300 | 80,300, 81,900, 81,600 |

A later tour, with values of 700 and 90,000 bytes on four crowded cores, added a plain library's procedures through the proxy. Its worst gap was the proxy's ordered pipelines, at a seventeenth of go-redis's rate. [That of `GET`s is mended](the-proxys-speed.md#reads-in-order).

There a lone caller looked a session up and modified it through the proxy in 2.3 ms. That was go-redis and not C, and neither etcd nor Nudsf was timed again.

## Leads

- **Ordered `SET`s through the proxy** wait for a round at each change of group: 1,600 a second over three groups, for go-redis's 27,700. Only `CLIENT UNORDERED` avoids that.
- **Small searches queue.** Every page weighs a whole mebibyte (`session/weight.go`), however little it finds, so we suspect that a round takes only a few. Weighing a search by its index's count would show that.
- The tail of `SET` by go-redis is probably its pool's 1,024 handshakes, which that row includes.
- `List` asks one group at a time, and for its next page only when the last has been read.
- No other store was timed beside these.
