# Threads, diffs and the new client, checked from outside

A model that wrote none of this code read the changes and ran these trials, on four cores of a crowded machine. The builds were of main as it moved, up to `6e0d66b7`.
**No answer was wrong, no saved write was lost, and no two replicas differed.** Three runs raised alarms about time.

## What was found

| | outcome |
|---|---|
| The outside check could not be relied on to reach a leader's threads, and its values were too short or too unlike for diffs. Its large values had become small, being one letter repeated | It builds restless leaders, and half of its sessions are forms that differ in a few fields. Large values are noise. A wide scenario does not pass until two new counters have risen |
| Once `init` gave six slots, the scenarios with ten witness hosts put twelve voters on them, and the checker counted to five | Those have five again. `overlaps-six` and `widen` are new |
| The Go client copied the reply to an abandoned call while its pipeline looked at that buffer. The race detector saw it twice, and no result depended on it | Mended by `c6f29401` |

## How

Most trials used a patched build, which is not kept. It logged a checksum of its whole state every 128 entries, checkpointed after 1 MiB, took a store of 256 KiB for large, and had restless leaders.

| trial | result |
|---|---|
| `overlaps-disks-moves`, `overlaps-six`, `widen`, `pods`, `large`, `laggards` and four `lose-*` | held, in 589,000 calls |
| `upgrade`, and `upgrade-mixed` twice, from `edbca18c` | held, in 468,000 calls |
| `features-moves`, with voters and proxy under the race detector | held, and no race |
| `pipelines` and `overlaps-moves`, with the Go client under the race detector | no breach, and the race above |
| `pods-rollbacks` at a quarter of its load | no breach, but it never reached promise 115 |
| 32 connections that stream `INCR`, `SET`, `GET` and `ECHO`, and predict each reply, through kills, pauses and moves | none wrong of 4.3 million with restless leaders, 12.0 million with the ordinary build, whose threads came by load, and 229,000 under the race detector |
| `bench` with JSON, against voters under the race detector, through 12 faults | none wrong of 104,765, and no race. A first try met its faults while it was still loading, and gave up |
| old and new voters in each group at level 6, through moves, mass expiries and kills | their states were equal at each of 4,469 entries |
| the same at level 7 | equal at 3,911 |
| `salvage --data` of compressed disks, and `recover --salvaged` onto empty ones | all 3,000 values came back |

## The alarms

- `upgrade-mixed` (seed 31) and `pods` (seed 32) ran together while the load average was 300, and another program held 59 GB. Voters were not ready within a minute, a client was stranded, and a call ended 5 s late: promises 4, 11, 34, 36, 79, 111 and 171. Rounds waited up to 6 s for three voters to store them. Each seed then passed alone, on a later commit.
- `overlaps-six` (seed 41) had its checker under the race detector, beside CI and another trial. Calls ended 3 to 4 s after their contexts, readiness was not seen in time, and the Go client was shut out for 21 s. At the late calls, the checker's own probes of `/readyz` took 2 to 3 s at the median. It made only one fault, saw no race, and was not repeated.

Starvation fits all of these, but that is an inference. The old release was not run under the same starvation.

## Not tried

`pools` and the other scenarios not named here, a store of over 24 MiB, and the mutants. Nothing has made the new demand for the two counters fail.
