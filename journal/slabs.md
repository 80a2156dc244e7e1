# Sessions live in mapped slabs, outside the heap
<!-- topic: sessions and commands -->

A voter with 22,500 sessions of 1 KiB and 78,000 remembered replies must fit in 64 MiB, and one with a million must not pause. [The state machine](sessions.md) was built with four ways of holding its records.

Figures are from a 32-vCPU Xeon 2.3 GHz virtual machine, shared with other work that often filled it. So variants ran side by side, and differences of under 10% in time mean little.

| | |
|---|---|
| pointers (`b36711a`) | a Go map of strings, and a heap object for each record, overwritten in place |
| heap slabs | 128 KiB slabs cut into size classes 3% apart; an index with no pointers |
| mapped slabs | the same, from `mmap`, which the collector does not count |
| huge slabs | the same, with `MADV_HUGEPAGE` |

`42b30b9` has the last three, chosen by `MUSTER_SLABS=heap`, `mapped` or `huge`. The store alone, with snapshots being
read and `GOGC=100`; three runs each of
`GOMAXPROCS=2 go test -run - -bench 'Store/sessions=22500$' -benchtime 200000x ./internal/store/session`:

| sessions | | CPU, ns a command | of it collecting | peak MiB | longest entry, ms |
|--:|---|--:|--:|--:|--:|
| 22,500 | pointers | 2,049 / 2,629 / 2,735 | 71–99 | 82–84 | 13–28 |
| | heap slabs | 1,656 / 1,850 / 2,294 | 12–23 | 80–82 | 5–17 |
| | **mapped slabs** | 1,901 / 2,307 / 2,451 | 45–77 | 53–55 | 7–22 |
| | huge slabs | 1,719 / 2,009 / 2,152 | 50–80 | 55–59 | 7–21 |
| 1,000,000 | pointers | 4,450 / 4,759 / 5,134 | 90–167 | 2,493–2,616 | 8–18 |
| | heap slabs | 3,711 / 4,082 / 4,665 | 4–5 | 2,254–2,268 | 8–24 |
| | **mapped slabs** | 3,630 / 3,839 / 4,489 | 10–15 | 1,230–1,261 | 8–17 |
| | huge slabs | 3,231 / 3,510 / 3,567 | 10–16 | 1,229–1,231 | 16–25 |

**The guess was wrong about why slabs would win.** Scanning a million pointers was only 2 to 3% of the time. Slabs in the heap
remove that and little else. What matters is that the collector lets the heap double, and only leaving the heap avoids
it. The longest entries are the machine's scheduler, and do not tell the variants apart. Cutting a snapshot of a million
sessions took under 0.2 ms in all of them.

In real voters, which lower `GOGC` by themselves, the gap is smaller (`go run ./tools/measure load`, single runs):

| | | private MiB a voter, mean at the end | cores for five | write p99, ms |
|---|---|--:|--:|--:|
| 22,500 sessions, 2,125/s, 180 s | pointers | 55 | 0.59 | 25 |
| | mapped slabs | 43 | 0.57 | 25 |
| | huge slabs | 44 | 0.57 | 26 |
| a million, 30,000/s, 40 s, one after another | pointers | 1,698 | 1.55 | 32 |
| | mapped slabs | 1,257 | 1.14 | 24 |
| | huge slabs | 1,264 and 1,259 | 1.20 and 1.04 | 512 and 16 |

In all three a voter reached 91 to 107 MiB at some point of the first run. Sampling later runs showed such peaks only in
the seconds after all 22,500 sessions are created in one burst.

**Mapped slabs were kept.** Huge pages save about a tenth of the store's time, but the first touch of each one stops the
voter's loop: for 0.5 ms at the median in one trial, and 7.5 ms in another, against 15 ms for a whole write. (Whether
that caused the 512 ms above is not known.) A large store [now has them](large-stores.md), touched first by another thread.

What slabs cost: 300 lines, and memory that the runtime does not guard. The first eight slabs come from the heap, so
that simulations map nothing and the race detector sees most tests. Like Go's own allocator they never move a record,
so a slab is given back only when all of it is free. That turned out to be a bug, and they are now [compacted](memory.md).
