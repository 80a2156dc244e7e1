# A tester of order, owners, clocks and notices

A model that had written none of these fixes tried to break them. Fleets of one or two groups shared three cores of a crowded machine with their load, so no time here is a benchmark.

## What it found

- The proxy [refused a write on account of the one before it](../bugs/the-proxy-reorders-a-pipeline.md), with `NOPERM` or `OOM`. Mended.
- A fast date [released held births early](../bugs/corrected-clocks-refused-new-ids-later.md). Mended.
- Nudsf delivers a record's parked notices one by one, with about three rounds for each, here some 50 a second. A sound callback whose page had timed out once was then 44 s behind. That code is as in `edbca18c`, and [has been mended](../bugs/a-failing-callback-slowed-a-sound-one.md).

## What held

**The proxy's order.** Connections sent pipelines of up to 300 numbered `RPUSH` to one to four keys, and hung up in one of ten. Other connections read meanwhile. Afterwards each list was checked: no write twice or out of order, each reply's length right, no refused write applied, and no write applied behind a missing one.
In all but the last row, half of the connections used a proxy with `--timeout 1s`.

| fleet and faults | writes confirmed | wrong |
|---|--:|--:|
| level 7: leaders killed and paused, majorities paused, moves | 1,108,772 | 0 |
| level 6, old and new voters together: the same, but moves are refused there | 54,542 | 0 |
| 300 connections at once | 350,357 | 0 |
| two rollbacks of all five disks, each with a lossy `recover`; lost writes were allowed | 779,913 | 0 |
| `upgrade --finish` | 192,762 | 0 |

4,000 random pipelined commands of about 85 forms got the same replies from this proxy as from that of `edbca18c`.

**A fenced owner** tried 25 kinds of write with its heir's fence, 1,825 in all, through failovers and moves at level 7. Each got `FENCED`, and no session changed. At level 6, old and new voters both refuse `IFOWNER` and `AFTER`, and the level stays.

**Scans.** 144 scans through old and new proxies, most of them across a move, missed no key: on old voters, on new ones at level 6, and at level 7.

**Lookups** through the proxy found a plain tag at level 7, as did a lone group that had about 95,000 keys. Below level 7 they miss it.

**Notices.** Two gateways served a sound callback and a failing one. None was lost or reordered of 3,000 on old voters, 7,000 at 2,000 a second, or 2,000 through failovers and moves. In a group that kept filling up, the 807 and the 55 that never came were exactly those counted as `full`. A run of 7,000 through faults was cut short while it drained, and has no verdict.

**Clocks.** In the simulator, most of each group's clocks stepped by up to an hour every two seconds or so, in 100 seeds of `RandomMoves` and 100 of `RandomWithWitnesses`. After the mend all passed. 400,000 held replies each answered their repeat after six snapshots and a move.

## Not tried

Wrong clocks on real processes, a gateway of `85a9e87a`, a program built with the Go client of `edbca18c` other than its proxy, and a scan across a real `restore`.
