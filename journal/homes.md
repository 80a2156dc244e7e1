# Homes: leading hash slots from their clients' site
<!-- topic: speed -->

## The problem
With sites 10 ms apart, a write took 28 to 31 ms if its leader was in the other site, and no setting put it near. One crossing is the floor, since no site has a majority. The target is a median within R + 1 ms of the same fleet's with no delay.

## The choices
| question | choice | why not otherwise |
|---|---|---|
| Which home is a group's? | The one with most of its hash slots | A list of groups in `fleet.toml` would need an edit by every resize, and could disagree with the owners. A function of the group's number fails in a shrink, which retires only the last home's groups |
| What does a resize do? | It shares the groups among the homes by size, keeps each where it has most, and balances each home by itself | With no homes that is the old plan, so there is one planner |
| When does a slow leader leave? | Once another is quicker by the usual margin, plus the round trip to it | A starved machine lengthens its own round trips, and so would never leave. The addition is therefore at most what the other's rounds take |
| How does a program learn a home? | From its own settings | The range never changes, so no new command is needed |

## Measurements
`go run ./tools/zones -duration 6s homes`: four groups on six hosts, with TLS and real syncs, and 600 updates a second from the east. The west is 10 ms away, and the north 30.
It ran on four cores of a shared machine whose load average was 100 to 500. Each cell has three medians, in ms.

| | no delay | led from home | difference of the middle ones | led from the west |
|---|---|---|--:|---|
| leaders and witnesses at home | 4.1, 3.8, 4.1 | 16.6, **27.0, 26.0** | 21.9 | 42.7, 40.1, 36.6 |
| and the near witness stays first | 5.5, 5.1, 6.0 | 16.1, 17.5, 16.3 | 10.8 | 29.0, 28.4, 26.1 |
| and more rounds are in flight | 4.5, 5.4, 5.9 | 15.0, 15.4, 16.3 | 10.0 | 25.5, 25.7, 25.5 |
| the same, again | 4.9, 4.6, 4.4 | 15.2, 16.0, 16.7 | 11.4 | 32.4, 28.5, 29.4 |
| again, with disks in memory | 4.1, 4.1, 4.4 | 16.1, 15.5, 17.0 | 12.0 | 25.1, 24.8, 24.0 |
| again | 4.3, 4.5, 4.9 | 16.2, 16.7, 16.8 | 12.2 | 33.6, 37.5, 33.6 |
| again, at a load average of 190 | 3.5, 3.2, 3.5 | 14.3, 13.8, 13.8 | 10.3 | 24.3, 25.6, 25.4 |

**So the final code met the target of 11 ms in two runs of five,** among them the one on the quietest machine. The rig's link passes through a process, and in the last two runs a bare round trip over it took 11.1 and 10.8 ms, against 0.6 and 0.5 with no delay.
A create with an alias took 21 to 25 ms more than with no delay, against a target of 22.

- **The near witness stays first.** After three late receipts a leader used to prefer the other witness for ten seconds, and here each note then crossed twice. That switch gains no time, since notes go to both while one is overdue.
- **More rounds in flight.** A witness begins a round every millisecond, but could have only four in flight, so most notes waited for one to end. With homes the limit covers a round trip of 48 ms. Its gain, about 1 ms, is within the noise of these runs.

## What remains
- Measure it on a quiet machine, and at other distances.
- A pair is led from two zones, so a home in a third pays a second crossing. Giving each home its own pair would mend that.
- A far follower is sent every entry by the leader, though its neighbour has it too.
