# The standard load, and the floor
<!-- topic: speed -->

## The problem

The whole fleet held a write p99 of 12 ms when each group was called by one client. An outside trial found no real network function that works that way, and measured 17.5 ms with 250 clients that each called every group.
Our load also had no aliases or expiry events, which every real session has, and whose costs grow with groups times clients. So we had been tuning for a load that nobody sends.
[The benchmarks](../docs/reference/command-line.md#muster-bench) describe the load that replaced it.

## Choices in the load

- **A key gets new aliases each time that it is created.** With fixed ones, the generator would reserve them again within a second, and the sweeper would have almost nothing to free.
  They are named after the stamp of the create. The oracle keeps that stamp with the key's state, so a look-up is judged exactly as a read is, and every read checks the aliases.
- **All clients consume under one name.** A group allows 64 names, and each name gets every event, so 200 names are impossible, and 64 would deliver 64 copies of 4,000 sessions a second.
  An event can therefore go to another machine than the one that wrote the session. Each machine checks that the session in an event is intact, and for its own keys that the event is neither early nor stale.
  It also saves a fingerprint of each session that must expire and of each event, and the merge of all results checks that none is missing.
- **A rate counts commands, but not the consumers'.** Otherwise a client that stopped polling would be given more of the other work, and before and after could not be compared.
  A call of several commands takes that many arrivals from the schedule.
- **A create with aliases is never repeated by the generator,** since the Go client lets its caller choose no ID for one. The client's own retries still apply.
- **The voters' metrics are read before and after the measurement.** They used to be read during it, and the trial took that for part of the tail.

## The floor

The floor is the same clients and load, on the same machines, against servers that listen where the leaders would and reply at once (`internal/lab/bench/floor`). They keep sessions in the real state machine, so every answer is still checked.
It replaces a bare UDP round trip as the measure of what the machines allow: that carried none of the load's packets, and left out the client's own delays.

## What limits p99, at a tenth of the size

Forty groups ran on 21 four-core virtual machines (AMD EPYC), with 200 clients on 20 two-core ones, at 85,000 commands a second, with TLS and real syncs. So each leader saw as many clients, and each connection as many calls, as in the whole fleet.
The build was a601258 or a few commits before it, unless a row says otherwise. Calm runs lasted 15 to 25 s. Each figure is one run, all on one set of machines within 40 minutes. No answer was wrong in any, and no call failed except on two-core servers.
The machines' network is a tunnel in user space, which took over twice the CPU of the voters. Their hosts often kept one of them waiting for half a core or more, and that moved p99 by more than most settings did. [docs/evidence/scale.md](../docs/evidence/scale.md#repeating-the-runs) has the commands.

| | write p50, ms | write p99 | servers' cores | clients' cores | packets a command |
|---|--:|---|---|---|--:|
| the floor | 1.9 | 7.4, 5.3 | 6.4, 6.6 | 7.0, 6.8 | 3.6 |
| **Muster** (the last at 736c5b5) | 6.2 | **12.9, 12.4, 13.8, 13.4, 12.7**; 18.8 while being profiled | 10.1 to 10.8 | 7.3 to 7.6 | 4.4 |
| the plain load, with the same clients and 5,000 sessions a group | 6.0 | 11.9 | 9.9 | 6.4 | |
| the clients' garbage collector off | 6.2 | 11.7 | 10.6 | 7.8 | 4.4 |
| 20 clients | 6.0 | 15.0 | 10.6 | 5.9 | 2.9 |
| clients on all 41 machines | 6.4 | 12.4 | 10.6 | 11.1 | 4.3 |
| clients on 10 two-core machines | 6.9 | **35.1** | 10.4 | 4.7 | 4.4 |
| the floor, on two-core servers, with clients on 20, 10 and 5 four-core machines | 1.9, 1.8, 2.5 | 6.4, 7.3, 7.3 | 4.9, 4.7, 4.7 | 9.3, 6.6, 4.5 | 3.6 |
| `round_interval_ms = 2` | 5.3 | 17.0 | 13.2 | 7.4 | 4.8 |
| `round_interval_ms = 1` | 4.9 | 12.5 | 15.7 | 7.1 | 5.6 |
| creates through urgent clients (their p50 fell from 13 to 9.1, and their p99 stayed at 24) | 6.1 | 15.4 | 11.7 | 7.5 | 4.6 |
| 10 groups, just after loading | 6.9 | 16.9 | 8.1 | 6.1 | 2.9 |

These had the sweeper disabled, by an early return from its `Run`. The first two rows were run alternately.

| | write p50 | write p99 | servers' cores | clients' cores | packets a command |
|---|--:|---|---|---|--:|
| no sweeper | 6.1, 6.6, 6.6 | 11.7, 15.6, 16.8 | 9.5, 10.4, 10.3 | 7.6 | 4.3 |
| and a third prompt follower (one more in `Dispatch`) | 6.1, 6.2, 6.4 | 11.7, 12.7, 16.6 | 11.1, 11.3, 11.2 | 7.5 | 4.5 |
| no sweeper, and consumers that poll every 10 s (so the run ended before 643 events came) | 6.0 | 11.5 | 9.1 | 6.6 | 3.7 |
| no sweeper, and 20 groups | 6.6 | 14.4 | 7.1 | 6.8 | 3.5 |

A create with three aliases had a p99 of 23 to 27 ms, which is 1.8 to 2.0 times a plain write's, as it is on the floor. A look-up had 16 to 19.

| fault | worst 10 s | longest call, ms | with no sweeper |
|---|--:|--:|---|
| a leader is frozen for 40 s | 15.4 | 229 | |
| three machines of one zone are cut off for 20 s | 30.7 | 375 | 27.6; 369 |
| 30 voters are drained, 3 of them with a competing copy | 29.7 | 233 | 43.0; 477 |
| 40 groups become 50 (the first 75 s of 112) | 41.0 | 381 | |

### What the figures say

- **Over half of the packets are neither a command nor its reply.** For each command there were 1.25 requests and 1.30 replies, of which a quarter of a packet each way is the consumers'; 1.16 bare acknowledgements from clients; 0.52 between voters; and about 0.06 for the sweeper.
  A connection carries ten calls a second, so no next request comes in time to carry an acknowledgement. With 20 clients those fell to 0.19, with 20 groups to 0.73, and with 10 groups to 0.13.
- **The limit is a machine's CPU, and packets count only by what they cost it.** We had guessed that a machine could not exchange more than about 8,000 calls a second. But four-core clients carried 17,000 each with a floor of 7.3 ms, while two-core ones at 8,500 had a bare
  round trip of 21 ms at p99, though only 1.24 of their cores were busy. The host's work for a machine seems to count against its cores. The servers' own round trip stayed at 3.4 ms in that run.
- **Shorter rounds do not lower p99 here.** They save up to 1.3 ms at the median, for half as much CPU again. Neither they nor a third prompt follower can be told from the noise in p99.
- **The client's collector makes the p99.9,** and about 1 ms of the p99: without it p99.9 was 18 ms, against 33 to 52. A collection took about 100 ms on two cores, every 16 s.
- **Polls keep an idle fleet's rounds going.** With no load, the voters used 2.8 cores (with 67,500 aliases in each group), and 5.3 with 200 consumers, whose polls caused as many messages between voters as the whole load does. Consumers that share a name also got each event seven times, and up to 19 times in the longer runs with faults.
- **The sweeper is cheap when calm, and comes in bursts.** It took up to 0.8 cores. Just after loading it opened over 2,000 connections a second, and with short rounds p99 was then 25 to 70 ms for several seconds. By reading, a new leader does the same, since its pacer counts every reservation as new.
- **Elections do not make the calm tail.** The calm runs had none, or at most two.
- **In a resize, consumers reload the map over a new TLS connection at every stale anchor,** by reading. The clients opened 1,900 connections a second throughout, and their two-core machines were again the limit: their bare round trip was 9.9 ms at p99.
- **Overloaded servers are kept down by their clients' handshakes.** On 20 two-core servers the fleet collapsed in all three attempts, with or without the sweeper: p99 was at the 5 s deadline, and the clients opened 24,000 to 30,000 connections a second.
  At 736c5b5 that went on for 15 s at a quarter of the load, although five client machines were then still trying to load their sessions. A client looks for a new leader whenever a group is 30 ms late, which is the likely source, but that was not confirmed.

Runs with `round_interval_ms` of 2 and 1 that began just after loading had a p99 of 28.9 and 24.2, and are left out of the table for that reason. So is one of 20 groups, which was given half the load by mistake. The whole fleet was not run.
