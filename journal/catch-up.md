# A leader rations what it sends to a voter that is behind
<!-- topic: failovers and restarts -->

**Chosen:** a busy leader sends old entries and snapshots within a budget of bytes, its *ration*. One that is being replaced waits for its successor to catch up in that way, and only then hands over.

All figures are for one group on a 32-vCPU Xeon virtual machine that was busy with other work, at 90,000 operations a second unless they say
otherwise. Old and new ran alternately, and every answer was checked. "Before" is 176e424 on disk, and 57386da on tmpfs.

## The problem

`replace` of a busy leader stopped writes for 30 to 112 ms, and now and then for 350. Two guesses had been made, and both were wrong:
that the retired process kept its clients waiting while it reread its directory, and that 350 ms was a hand-over being given up.

A scratch build logged every turn of the loop over 6 ms, with its thread's CPU time. Each long gap was **one turn of 60 to 300 ms, nearly all
of it CPU**, in the old leader as it began the hand-over, and then another in the new one. The learner's first acknowledgement did two things at once. It
showed that the learner had stored the admit entry, which began the hand-over. And it opened Raft's window of 16 MiB, which the leader
encoded into a buffer that grew by a quarter at a time, on fresh pages. The new leader then did the same, and sometimes had to send a second snapshot.

So the cause was not in `replace` at all. A voter that rejoined after SIGTERM made gaps of 60 to 136 ms in the same way. The old `measure gap`
missed those, since it repaired each fault after the load had stopped.

## What changed

| | commit |
|---|---|
| Old entries and snapshot chunks leave with the rounds, in pieces of 256 KiB: as much as the round holds, and 64 MiB a second more. With no rounds, 512 KiB a millisecond (`voter/flow/catchup.go`). A follower that is behind is never made a prompt one | 4754b05, 1d28437 |
| The leader waits until its heir keeps up, for 10 s at most, and hands over to a voter that has the last entry committed | 253ef6d |
| A retired voter redirects its clients for 100 ms before it touches its disk, and does not read its log through. That reading took 60 to 110 ms, but mostly came a second after the clients had left | 79ef76f |

| longest gap, ms | before | after |
|---|---|---|
| `replace`, on disk: `measure gap replace --rate 90000 --duration 40s --trials 5`, three runs | 80–214, 77–156, 93–228 | **22–35, 20–47, 19–41** |
| `replace`, on tmpfs, five trials, after 40 s of load | 81–245; with the cores crowded, 89–543 | 10–21; after 125 s, 10–14 |
| SIGTERM and the restart, the same | 74–112 | 9–18; after 170 s, 10–14 |
| `kill -9` and the restart, on tmpfs | 41–102, in the first 30 s | after 215 s, 71–147 |
| SIGSTOP, on tmpfs | 488–557 | 515–569 |

**With nearly every core of the machine busy** it was worse. `measure gap kill stop term replace --rate 90000 --age 30s` on tmpfs gave 66–77, 493–551, 48–81, and for
`replace` 123, 106 and 27 ms, with 5,085 operations failed and none wrong. The failures were [a flood that outlasted its cause](overload.md#a-flood-that-outlasted-its-cause). Two more runs of `replace` had none, and gaps of 16 to 84 ms. In
the second, write p99 reached 590 ms for a moment, so the group may simply have been at its limit.

| write p99 during a catch-up, ms: `measure follower 2s 8s 2s 8s --rest 5s --rate 90000` | before | after |
|---|---|---|
| on tmpfs, one quiet run | 12–18 | 8–11 |
| on one shared disk, three runs | 32–113, 39–142, 33–98 | 11–18, 15–27, 11–21 |
| the same runs, as a whole | 72, 77, 92 | 11.8, 16.6, 12.4 |

**On a shared disk the half second of a catch-up still often misses 15 ms.** The same runs had 9 to 25 ms with the follower frozen, so there was little room.
A ration of 24 MiB a second did not help: over twelve catch-ups each, the median p99 was 15.6 ms against 15.8, the worst 23 against 74, and they took twice as long.

**The window** (`Limits.Window`) still matters with rations, since all of it piles up in the buffer for a frozen follower. In three freezes of a second
each, p99 was 7 to 9 ms with 4 MiB, 8 to 9 with 8, and 18 to 35 with 16. It is 8, which leaves a slow disk the more slack.

**The price:** under load a large snapshot takes longer, about a second for each 64 MiB.

## How large a ration

`measure ready --trials 5 --rate 90000 --age 130s`, once on each of three 8-vCPU EPYC virtual machines, **misses the 2 s**: a voter is ready after 2.4 to 4.1 s.
At 45,000 it takes 1.2 to 1.7 s. In a typical restart 0.6 s pass before its Raft node starts, 1.2 s until it has applied its own admission, and 0.5 s until it has applied its seat.

The guess was the ration. Three other machines ran a build with four times as much, and it explains little:

| `Limits.CatchUp` | ready after a restart | caught up after 10 or 30 s frozen | write p99 meanwhile |
|---|--:|--:|--:|
| **64 MiB a second** | 2.4–4.1 s | 4.8–5.9 s | 6.1–8.4 ms |
| 256 | 2.2–2.8 s | 0.7–0.8 s | 6.5–9.7 ms |

[Restarts were later made quicker](restarts.md) in other ways. The larger ration does bring a frozen follower back seven times as fast, on these quick disks. It stays at 64, since it has not been tried with `replace` or on the slower disk above.

## What went wrong

A piece may overdraw its ration, and the debt had no bound. Under the simulator's tiny rations a snapshot waited so long between chunks that it was given up
and begun again, for ever. Excusing the wait left it crawling, which another seed found. Now no debt holds a piece back for more than 100 ms.

A review found two more holes in the account. A ration lapsed as soon as the next was granted, even in the same turn, so four rounds begun together
brought one. And what a founder had sent before it led was owed afterwards.
