# A tester of heirs and take-overs

A model that wrote none of the changes did this, on four shared cores of a machine whose load was 140 to 460. So its times say nothing about speed. No run lost a saved write, forked a fleet, or seated two processes in a slot.

## What it found

- **`WATCH` on a pool noticed no take,** so a transaction ran that should not have. [It is now refused](../bugs/a-watch-on-a-pool-noticed-no-take.md).
- `top` and `consumers` told a user with no right to a status that the group had no leader. They now give the refusal.
- **Not mended:** if a cut heals while `site lose` restarts a witness, the old era may lead again first. The command then says "has restarted with no records" of a witness that has kept them. That was seen once, and the fleet was sound.
- **Not mended, from reading:** a shared witness begins no round while its wall clock is in the first 0.8 ms of a beat. A wall clock that stood still there would stop it, and nothing else bounds that wait.

## The outside check

Clients ran at an eighth to a third of their usual rate. The first seven rows had seed 20270110.

| build | scenario | calls | faults | breaches |
|---|---|--:|--:|--:|
| `25c0dd89` | `freezes`, `witnessed-copies` | 61,169 | 6 | 0 |
| | `pools`, `functions`, `pipelines` | 80,712 | 54 | 0 |
| | `disks` | 118,189 | 11 | **2** |
| | `upgrade-mixed` | 176,960 | 13 | **6** |
| | `upgrade` | no verdict | | |
| `b98be1c8` | `proxy` | 48,184 | 32 | 0 |
| | `upgrade-mixed`, at half that rate | 97,713 | 52 | 0 |
| `b0820654` | `upgrade`, cut to two groups on five hosts: from `edbca18c`, back, forward and `--finish` | 60,548 | 3 | 0 |
| `3f75813b` | `witnesses`, `pools`, `functions` | 48,753 | 45 | 0 |

The first build's runs had up to four scenarios on those cores at once, which was too many.

- In `disks`, five voters moved to new addresses and latched, which is [a known issue](../../docs/limits.md#three-voters-at-new-addresses). The scenario then ran out of time, so nothing was read back.
- In `upgrade-mixed`, five calls ended 3.8 s after their contexts, within 50 ms of each other. And the last reading back had done 5,110 of 6,093 keys, at a steady pace, when its minute ended. No answer was wrong.
- In `upgrade`, one call was 3.2 s late. The way forward took 193 s, and the way back was still going from host to host at its limit of 200 s. The tester ended that run.

Starved processors fit all of the last two, but were not proved to be the cause.

## Scenarios made for this

These used the outside check's clients and judge, and were not kept.

| what | size | calls | breaches |
|---|---|--:|--:|
| Heirs after one second of silence. Two or three hosts at a time were paused, cut off, killed or restored. Then came a power cut, a split in halves, or a `site return` that was killed | 90 faults, with shared and with separate witnesses. 49 heirs started, and 31 folders were moved aside | 79,838 | 0 |
| One of two zones was cut off, and `site lose` was killed, or the cut healed while it ran. Six heals came as the first emptied witness began to serve | 25 losses on four builds, the last 12 on `3f75813b` | 106,264 | 0 |
| Pipelines of 5 to 40 `GET`s through the proxy, on keys of three groups that one writer set in turn, while voters were killed and paused | 2,734 pipelines, 4,931 writes and 17 faults. With `--unordered` the same check found 3 reads out of order in 3,350 | | 0 |

A monitor saw no key or consumer in `top`, `consumers`, the status or the metrics, and four other users were refused. No log had the keys, passwords or names that wrong logins and refused commands had sent.

## Only read

A follower's backlog across snapshots and roll calls, the index of hash tags, worn TLS links, the Go client's held calls, the proxy's wills and lone commands, and the event buffer's terms at a founding.
Not tried: opposite commands in two zones, a restored disk between a take-over's plan and its confirmation, and `roll_call = "fenced"`.
