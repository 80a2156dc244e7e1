# Runs on many machines with the standard load

These are the runs that [the page of results](scale-before-witnesses.md) only summarizes. That page explains the terms and the machines. Times are in milliseconds.

## The whole fleet at e737f3a

This is e737f3a on 200 five-core machines, with the default settings. The 200 clients ran on 170 of the same machines. The first four rows are one run of 155 s, and the others followed within two minutes.

| | write p50 | p99 | worst window | longest call | echo p99 | packets a command | servers' CPU for a command |
|---|--:|--:|--:|--:|--:|--:|--:|
| calm, for 25 s | 19.6 | **72.7** | 78 | 889 | 31 over the run | 3.4 | 200 µs |
| a leader is frozen for 40 s | 18.6 | **56.1** | 60 | 553 | | | |
| 30 machines are cut off for 20 s, and return | 25.5 | **201** | 300 | 3,686 | | | |
| 300 voters are drained, 30 with a competing copy; all were ready in 14 s | 21.4 | **124** | 193 | 1,671 | | | |
| the floor, for 12 s | 3.9 | 23.2 | 25 | 283 | 10 | 2.6 | 85 µs |
| the plain load, with one client to each group, for 12 s | 9.0 | **19.6** | 20 | 78 | 6.7 | 1.5 | 180 µs |

Where the floor is over 7 ms, the aim is to stay within 8 ms of it, and the longest call is to be under 300. **Both were missed too.**

- **These machines were too few.** The median one with clients was busy for 3.3 of its five cores, and an echo took 7 ms there at the median, against 2.7 on those without. A set with 1,300 cores was planned, but could not be had.
- The machines opened 25,000 to 40,000 connections in the seconds of the cut, the return and the drain, which had a p99 of 475 to 688. We blamed the clients, but [that count](../spare-connections.md) includes the voters' and the tunnel's.
- **Not run:** a second set of machines, and a resize at this size. One earlier attempt on these machines gave no figures, because they began 45 s late, and loading then timed out before the last groups had formed.

## A tenth of the fleet

These have 85,000 commands a second and 200 to 210 clients. The floor was not measured beside them. On other machines an hour before, it was 5.3 to 7.4, beside [12.4 to 13.8](../standard-load.md#what-limits-p99-at-a-tenth-of-the-size) for Muster.
The first seven rows are from one set of machines. Rows with *trials* mix [several settings](../fleet-latency.md#the-trials).

| groups; servers | | write p50 | p99 | worst window | longest call | echo p99 | voters' cores | commit |
|---|---|--:|--:|--:|--:|--:|--:|---|
| 40; 20 of four or six cores, most with clients too | trials, in two runs | 6.7, 6.7 | 17.3, 15.7 | 21.5, 18.4 | 153, 189 | 7.2, 6.6 | 12.5, 13.5 | d6f7495 |
| the same, with clients on ten others | trials | 6.6 | 16.3 | 17.4 | 105 | 4.5 | 12.9 | d6f7495 |
| the same, with rounds of 3 ms | calm, while one machine lost up to three cores | 6.5 | 22.1 | 28.4 | 136 | 6.8 | 13 | 7bed6b5 |
| | three machines cut off for 20 s | 6.0 | 17.7 | 25.6 | 285 | | | |
| | a drain of 30 voters, in which one machine took no part | 6.3 | 15.4 | 17.7 | 146 | | | |
| | calm, minutes later, as two fleets of 20 groups and 100 clients | 5.5, 5.5 | 11.0, 11.7 | 12.3, 14.3 | 125, 130 | 3.0 | 11.8 | 7bed6b5 |
| 20; and 40, with trials; 10 of four cores | calm | 7.0; 8.1 | 14.3; 18.3 | 15.4; 22.5 | 93; 213 | 4.9; 6.4 | 6.7; 9.5 | 7bed6b5 |
| 14; 7 of five cores, on overloaded hosts | calm | 16.3 | 60.7 | 65.5 | 226 | 18.1 | 9.2 | e737f3a |

A command took 3.1 to 4.0 packets with 20 or 40 groups. **A create with three aliases had 1.7 to 2.2 times the p99 of a plain write,** where the aim is 1.5, since it takes two rounds.
The last resize at this size was [before the client's latest changes](../standard-load.md#what-limits-p99-at-a-tenth-of-the-size), and had a worst window of 41.

## Later runs of a tenth

| servers; clients | commit | | write p99 |
|---|---|---|---|
| 10 of eight cores; 6 of eight | 12ce355 | one fleet, four times in a few minutes. In the first, hosts held servers back by up to 3.3 cores. The second had its data on a loop device | 43, 27.5, 16.0, 16.1 |
| the same | | with a busy loop on every core, so that no virtual processor sleeps | 37.6 |
| 21 of four, five or six cores | about 7d609e9 | 42 groups. The size of a group's servers made no difference | 20.6 |
| 16 of four cores; 10 of four | 6737967 | each client process held to two threads: Muster; the floor | 33.5; 52.2 |
| the same | | a minute later, with four threads | 20.2; 12.4 |

Three runs went wrong by our own scripts. In the first above, we deleted the fleet while the generator was still reading back, and it reported wrong answers. In one with the plain load at 6737967 (22.1 ms), we stopped the fleet too soon,
so a third of the keys were not read back. The first attempt at the whole fleet with 156 groups was ready 45 s after its start time, and gave no figures. We did not find why it was so late; the second used the sessions that it had loaded.
