# Many machines, before witnesses

This was the manual's page on scale up to `939c3e24`. [Today's page](../../docs/evidence/scale.md) has the commands.

The aim is 400 groups: 2,000 voters, 9 million 1 KiB sessions, and 850,000 commands a second, with write p99 under 15 ms in every ten seconds, through faults too.

**The whole fleet carries that load, but misses 15 ms.** With no fault its write p99 was 38 ms, or 27 with fewer groups, on machines where servers that only answer had 16. Faults were worse, and in one of them 2,778 calls failed.
No answer was wrong in any run on this page, and no other call failed.
**No run on this page had witnesses,** which [cost time and CPU](../witnesses.md#first-measurement).

Every run has [the standard load](../../docs/reference/command-line.md#muster-bench) unless it says otherwise: each client calls every group, and sessions have aliases and expire. It is open-loop, with TLS, real syncs and every answer checked.
Times are in milliseconds. The *worst window* is the highest write p99 in a sliding window of ten seconds. The *floor* is the same clients against servers that only answer, and an *echo* is a bare UDP round trip.

**The machines were virtual ones (AMD EPYC) on shared hosts, with a network that is a tunnel in user space.** The tunnel and the kernel used about twice the CPU of the voters. A host often kept a machine waiting for one to three cores,
and that moved p99 by more than any setting did. No run was made on dedicated machines.

## The whole fleet

Two sets of machines had 200 clients and the default settings. On each, the first four rows are one run of about three minutes, and the others followed.

- **The first set** (e737f3a) was 200 five-core servers, which also ran the clients and were overloaded.
- **The second** (04603b3) was 156 four-core servers, and 100 more such machines with two clients each.

| | second set: write p50 | p99 | worst window | voters' cores | first set: write p50 | p99 | worst window |
|---|--:|--:|--:|--:|--:|--:|--:|
| calm, for about 30 s | 10.9 | **38.1** | 45 | 143 | 19.6 | **72.7** | 78 |
| a leader is frozen for 40 s | 10.6 | **31.6** | 35 | | 18.6 | **56.1** | 60 |
| 30 machines are cut off for 20 s, and return | 12.2 | **91.6** | 360 | | 25.5 | **201** | 300 |
| 300 voters are drained, 30 with a competing copy; all were ready in 14 s | 11.5 | **46.6** | 51 | | 21.4 | **124** | 193 |
| calm, with 156 groups, for 20 s | 9.6 | **27.3** | 30 | 109 | | | |
| the floor | 2.8 | 16.3 | 18 | 62 | 3.9 | 23.2 | 25 |
| the plain load, with one client to each group, for 12 s | 7.3 | 14.7 | 14.8 | 151 | 9.0 | **19.6** | 20 |

Two lesser aims were **missed too**: a p99 within 8 ms of the floor, and no call over 300 ms. The longest took 3.7 s on the first set, and failed after 5 s on the second.

- **On the second set, one group took 5.2 s to elect a leader in the cut, and 2,778 calls failed.** We reproduced and [fixed](../split-votes.md) such elections on five machines, but the whole fleet has not been run since. Most other elections took under 250 ms.
- **The servers' networks were the limit.** Counting the tunnel's own, the median server sent 52,000 packets a second, against 34,000 for the floor. An echo from it had a p99 of 18 ms, against 6.5.
- A command took 168 µs of the voters' CPU, 128 with 156 groups, and 74 for the floor. A create with three aliases had **1.9 times** the p99 of a plain write, where the aim is 1.5.
- No resize was run at this size. [The journal](../fleet-latency.md#the-whole-fleet) says what the tail was made of.

## A tenth of the fleet

These have 40 groups, 85,000 commands a second and about 200 clients. Each row is one set of machines. A fault's column has its worst window, and the cut took two or three servers.

| servers | commit | floor p99 | calm p99 | frozen leader | cut | drain | resize | longest call |
|---|---|--:|---|--:|--:|--:|--:|--:|
| 20 of four or six cores, with rounds of 3 ms | 7bed6b5 | | **22.1**, 11.0, 11.7 | | **26** | **18** | | 285 |
| 10 of eight cores | 12ce355 | 9.0 | **43, 27.5, 16.0, 16.1** | | | | | |
| 15 of five cores | about 7d609e9 | 10.4 | **21.6, 18.4** | | **27** | **26** | **27** | **573** |
| 16 of four cores | 6737967 | 12.4 | **20.2, 18.2** | **20** | **37** | **35** | | **381** |
| another 16 | 575c445 | 11.3 | **23.3** | **37** | **37** | **49** | | **334** |
| those, with 16 groups | 575c445 | | **24.7** | | | | | 127 |

The voters used 12 to 18 cores, and 11 with 16 groups. [The journal](scale-standard-load.md) has the other runs. Among them, 20 groups on ten four-core servers had 14 ms, seven overloaded servers had **61**, and an earlier resize had **41**.

## Small fleets and distant zones

The first two rows are three runs each of 575c445, on four-core machines. Their floor had 6.3, 8.4 and 5.3. The others ran once at e737f3a, on overloaded five-core ones. Twenty clients shared one more machine.

| groups; servers; commands a second | | write p50 | p99 | longest call | voters' cores |
|---|---|--:|--:|--:|--:|
| 2; 5; 10,000 | calm | 8.6 to 9.7 | **15.2, 15.9**, 13.1 | 54 | 1.5 |
| | rounds of 1 ms | 5.9 to 6.6 | 14.0, 12.7, 10.2 | 85 | 2.0 |
| | calm, with an echo of 2.2 at the median | 9.5 | 17.0 | 42 | 1.5 |
| | the first 35 s of a resize to three groups | 10.1 | 20.2 | 65 | 2.6 |
| 3; 6; 6,375 | rounds of 1 ms, with an echo of 1.9 | 5.7 | 10.0 | 26 | 2.1 |
| 1; all on the clients' machine; 2,125 | rounds of 1 ms and `--tick 250us`; three runs of 10 s | 2.1, 2.4, 2.3 | 4.7, 4.8, 4.5 | | 0.6 |
| 6; 6; 12,750 | three zones with a round trip of 10 ms between them, and clients in one | 23.3 | 33.3 | 78 | 3.1 |
| | the same with 20 ms | 43.5 | 57.1 | 117 | 3.2 |

[Sizing](../../docs/operate/sizing.md) draws the conclusions. The journal has [a summary of each run](data/standard-load.jsonl), and [earlier runs with a lighter load](scale-plain-load.md), including power cuts.
