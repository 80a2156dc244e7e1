# The testers of the speed work

Four testers (models) had 15 to 35 minutes each, on a few crowded cores, with real processes. **None saw a saved write lost.** They found 15 bugs, most of them in the newest changes, and each has a file in `journal/bugs` or an entry in the known issues. The mends have had no tester.

| part | what held |
|---|---|
| storage, at 28e6f80c | Kills, pauses and power cuts amid checkpoints, on ext4 and XFS: 30 rounds and 24 million writes. One group had 1,125,000 sessions, at 38,000 to 102,000 commands a second. **That is short of a group's 110,000, and the whole carrier has had no faults** |
| entries, at 32921b49 | An upgrade from release 7, a rollback and a finish, with faults: 5 million commands, and ten shapes of value |
| the client and overload | 2.8 million pipelined calls with cancellations and 14 failovers, and 2.4 million answers in overloads |
| the proxy, pools and zones, at 55049358 | 73,000 reads behind hung-up fences |

## Leads that nobody has followed
- `status` said that a group was serving 25 s into an outage of full disks, in two runs of four. It did call the voters stalled. A cause is [fixed](../bugs/a-stalled-voter-said-that-it-served.md).
- A mass delete during a checkpoint shrinks the room in `Overruns`, and could stop writes. From reading. That is [fixed](../bugs/a-mass-delete-shrank-a-checkpoints-room.md).
- Small emergency calls in a flood take about 43 ms, where they took 20. One storm in five had an emergency p99 of 86 ms.
- 1,000 simultaneous `SET`s of 500 KB reset up to 88 connections.
- A chore that arrives during a lone client's round still makes that client wait one interval. From reading.
- In a zone's replacement, one stand-in took 13 s to start.
- Not tried: `OWNER.FENCE BY` at voters; `GT` and `LT` after an outage; `AbandonRestore`; unlisted addresses beside heirs, stand-ins, pods and DNS names; a second rollback beside a marked schema; throttled disks; btrfs; and `site lose` with a stale roster or amid a witness's move.
