# Suspecting a leader by its own rhythm
<!-- topic: failovers and restarts -->

**Chosen:** a follower waits two and a half times the longest silence that it has lately seen, from 54 to 140 ms.

## The problem
A frozen leader cost 152 to 209 ms, and the aim was 80. A stress test found two ways to make it worse. Two values of 256 KiB a second kept the leader from ever calling itself busy, so the gap was 473 to 531 ms.
And a leader with long rounds did not begin the three between two heartbeats that made it busy.

## Why this differs from the last adaptive wait
[That one](timers.md) lost to a constant, because on a busy machine it grew far beyond 140 ms and prevented no election by it. This one can only be shorter than the constant, and must earn that:

- It needs ten seconds of load first. Most needless elections had come in the first burst.
- A silence of 56 ms brings the constant back. On a crowded machine those are common, so tests with real voters mostly run as before.
- A follower that wakes late takes that for a stall of the whole machine.
- A leader that finds itself deposed after a stall of under 140 ms tells the others, and all use the constant for an hour. So the quick wait can cost about one needless election an hour.

A silence says something only if the leader would otherwise have spoken. So a busy leader repeats its last heartbeat to a prompt follower after 18 ms, and to the others after 57. Under load that sends nothing.

## The silences
These are single runs on an idle 32-core virtual machine, with TLS, as the prompt followers saw them.

| load | longest while loading, ms | longest afterwards |
|---|--:|--:|
| one group, 20,000 commands a second | 25 | 22 |
| ten groups, 170,000, with a core stolen | 51 | 26 |
| four groups, 425,000, which overloaded the clients | 39 | 22 |
| forty groups, 85,000, on two thirds of the cores | 143 | 38, and 93 as a drain began |

## The gaps
Each row is one run of two freezes, on the same kind of machine. **The aim of 80 ms is not met reliably.** Ten calm minutes were not run: the longest calm runs took 35 s, and held no election.

| load | gaps, ms | of which after the election | cores stolen |
|---|---|---|--:|
| one group, 20,000 a second, an earlier build | 93, 113 | 38, 39 | 0 |
| ten groups, 170,000 | 92, 80 | 32, 22 | 2.1 |
| one group, 20,000, and two values of 256 KiB a second | 127, 157 | 79 in one | 2.4 |

Suspicion and the election take 55 to 78 ms. What follows is the clients' turn to the new leader, and its first rounds, which hold all that was resent. A small first round was not tried.

## On a crowded machine
Two fleets of three groups ran side by side on three shared cores, with bursts of 24 busy processes. One had this wait, and the other the constant. They held 54 and 57 elections in 150 s on tmpfs, and 45 and 40 in 200 s on a disk that stalled for seconds.
So it adds none where machines are very crowded. One that is mostly quiet, with rare stalls of 54 to 140 ms, was tried only in the simulator.

## What went wrong on the way
- **A wait of 50 ms was slower than one of 54.** A candidate needs a follower that is sent its rounds in batches, and that one may rightly have heard nothing for 57 ms. The first campaign was sometimes refused, and the next came 15 or 30 ms later.
- **At first any follower backed a candidate after the least wait.** But a stall reorders the followers, so one that had not seen it became prompt, and campaigned at the next. Each now goes by what it has seen.
- **Each follower was to notice a needless election by itself,** from the old leader's next message. The old leader speaks only to the new one.
- **The Go client asked who leads only after 80 ms** if it had a spare connection. That is now 40.

## A leader that dies
Its followers used to forget their turns, and campaign in the order of preference, 30 ms apart. One that is sent its rounds in batches cannot win, so each of those that came first cost a turn.
Three kills at 20,000 commands a second had elections after 53, 75 and 13 ms, which is why the aim of 40 was met only sometimes. They now keep the turns that a freeze already used.

## Heavy rounds
The longer wait now ends with the heavy round, plus as long again and 18 ms for its replies. A leader that freezes within that time is still given 450 ms: at two such rounds a second, about one freeze in twenty.
