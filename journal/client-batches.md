# One packet each way for each round
<!-- topic: the Go client -->

These batches were [later removed](fleet-latency.md), since they cannot help when many clients call each group.

**Chosen:** a client that sends most of a group's calls holds them for 5.5 ms, and the leader begins a round as soon as each batch arrives.
On a tenth of the fleet that removed a third of all packets and a quarter of all interrupts, and write p99 was no higher. That was enough slack for
[the faults](runs/scale-slack.md) to come near their targets. Everything else that was tried on this page gained nothing.

All figures are from 42 groups at 89,250 operations a second, with TLS, on two-core virtual machines (AMD EPYC, Linux 7.3) whose network is a tunnel in user space.
The settings of a table changed together on all machines every four seconds, so drift is the same for each row. The first second of each turn is left out, so a row is 9 to 16 s.
Counts are for one machine in one second. *Busy* is the time that its two processors were not idle; the host's own work for the machine comes on top.

## What a machine paid for

With ten voters, a machine was busy for 1.03 cores, of which the voters had 0.42 and the tunnel 0.21. It had 45,000 context switches, 14,700 device interrupts,
8,000 interrupts between its two processors and 2,600 from timers. It made 1,450 syncs of three disk requests each, and sent or received 7,400 packets.

The guess had been that many of those packets were bare TCP acknowledgements between voters. `ss -ti` on one machine showed otherwise. On each link between voters there were
about ten a second, since the next message carries the acknowledgement. But the client sent **2,008 packets a second** to its leader, which sent 235 replies and 387 bare acknowledgements back.
Each request travelled alone, only to wait in the leader for the next round. Over the tunnel the client's turns joined some, and about 900 were left.

## Who should wait

| | |
|---|---|
| the client gathers for a while, and the leader paces as before | [Tried earlier](runs/scale-faults.md): a request waits twice, and p99 rose by 1 ms. |
| the client aims each batch just ahead of the leader's next round | Not built. It needs a margin for the network's jitter, 2.5 ms here, and a batch that misses costs a whole round. |
| **the client's batch begins the round** | No margin, no clock to share, and the leader needs no timer. But it works only for one client in each group. |

The third was tried first by hand (10956ed), with the leader's pace turned off. Two runs, on 21 machines:

| | write p50, ms | p99 | busy | packets | device interrupts | syncs |
|---|---|---|---|---|---|---|
| the leader paces, 4 ms | 8.1, 7.4 | 16.4, 12.2 | 1.12, 1.03 | 7,320, 7,400 | 14,200, 14,700 | 1,440, 1,460 |
| the leader paces, 6 ms | 9.1 | 16.6 | 0.99 | 6,060 | 12,000 | 1,120 |
| the client, 4 ms | 7.1 | 13.2 | 1.09 | 6,060 | 12,900 | 1,490 |
| **the client, 5 ms** | 7.6, 7.2 | 13.9, 11.8 | 1.00, 0.91 | 4,920, 4,860 | 10,900, 11,100 | 1,270, 1,280 |

At the same interval the median is up to a millisecond lower, so the client's interval is longer than the leader's. The leader decides who may set the pace, because only it
sees the other clients: a busy connection asks with `CLIENT PACE` five times a second, at the end of a batch. The client uses the leader's own `Pacer`, so callers that wait for each reply are still not held back.

As built (fac25d9), on different numbers of machines, with the client's interval fixed. The client's timer added about 0.4 ms to each. Since d60faf7 it does not, so an interval of 5 below equals 5.5 in later builds.

| interval, ms | 21 machines: p99; busy | 15 machines | 12 machines | 11 machines | 15 machines, with a zone cut off: p99 |
|---|---|---|---|---|---|
| 4 | 12.2; 0.99 | | | | |
| 5 | 12.9; 0.89 | 12.4; 1.10 | | 32.7; 1.45 | 31.0 |
| 6 | 13.0; 0.81 | 13.0; 1.03 | 15.3; 1.23 | 18.8; 1.31 | |
| 7 | 14.0; 0.73 | 14.0; 0.97 | 14.7; 1.12 | 15.5; 1.21 | 19.4 |
| 8 | | 14.9; 0.87 | 15.5; 1.06 | | |
| 9, 10 | | | 18.0; 0.97 (10) | | 18.2 (9) |

So the best interval depends on the machine, and too short a one is far worse than too long. A leader that paces already stretches its gap when it is woken late, and the first version lost that,
since the leader no longer set a timer. It now sets one in every fourth round, only to measure. f6e8d14 tried rules for the interval, in ms, from the mean oversleep *s*; each is held between 5 and 8:

| | 21 machines: p99 | 12 machines, on slower hosts than above | 15 machines, with a zone cut off |
|---|---|---|---|
| fixed | 12.2 | 33.0 | 34.2 |
| 4 + 6 (*s* − 0.2), the leader's own rule | | | 26.0 |
| 4 + 6 (*s* − 0.05) | 12.1 | 22.2 | 25.4 |
| 4 + 12 (*s* − 0.05) | 11.8 | 20.9 | |
| 4 + 24 (*s* − 0.1) | 12.8 | 18.9 | |

The steepest was best where it mattered. The rule kept (e0c4bd1) is about as steep and needs no new constant: 5.5 ms, times *s* / 0.2 if that is over 1, and at most 8.
Oversleep is a weak sign here, since these hosts hold a machine back seldom and for long: the mean interval grew by only a tenth. The last column's run was not fully checked, because the script stopped the fleet while keys were being read back.

## Against the first release

**The target of 70% of its CPU, with p99 no worse, was missed.** On 21 machines the voters used 77 to 83% at the same p99 ([the runs](runs/scale-plain-load.md)). On an otherwise idle 32-vCPU EPYC,
where there is no network time to win back, the longer interval shows. These are three runs of each in turn, with `measure --secure ladder 2125`, and with `--fleet 10` at ten times that rate. 47451f2 has its own load driver.

| | one group: cores | write p99, ms | ten groups: cores | write p99, ms |
|---|---|---|---|---|
| 47451f2 | 0.26, 0.30, 0.30 | 6.1, 6.1, 6.1 | 3.07, 3.17, 3.12 | 6.8, 6.8, 6.7 |
| e0c4bd1 | 0.21, 0.23, 0.21 | 8.0, 8.2, 7.9 | 2.53, 2.36, 2.39 | 9.2, 9.1, 9.0 |

## Its limit

**A group with many equal clients gains nothing.** None of them sends most of its calls, so the leader paces as before, and each call is a packet. `muster bench` gives each group to one client
process, and the figures in [scale-plain-load.md](runs/scale-plain-load.md) have that benefit. With `--connections 10`, so that ten clients shared each group, p99 was 39, 45 and 41 ms.
A server had 13,000 packets a second and was busy for 1.25 cores. The two client machines, each with ten clients, had twice their usual load. Nothing here was aimed at that case.
Later, with one client on each of ten machines, p99 was 22.0, 15.9 and 15.2 ms, and the first release had 20.0, 16.5 and 17.2 in turn with it. So most of that miss was the two client machines.

## What gained nothing

The settings are in 10956ed, d602656 and 5fb158f, and 3f36fd4 and 92075c2 removed them. Each line compares with the row without that setting in the same run, on 21 machines.

| | p99, ms | |
|---|---|---|
| all leaders of a machine begin their rounds on the kernel's 4 ms tick | 16.0 against 16.4 | 13% fewer timer interrupts, and the same packets and flushes |
| a client sends the batches of all its groups together | 14.2 against 13.2 | nothing was merged that had not been |
| the leader reads its clients once a round | 13.0 against 16.4, then 12.0 against 12.2 | 4% fewer packets; with batches there is only one read anyway |
| no timer to rescue the loop from a slow sync, and later hedges | 16.7 against 16.4 | the same CPU |
| Reno in place of BBR, which paces packets with timers | 12.2 against 12.0 | |
| no scheduler for the disk | 11.7 against 12.3 | the same requests; within the noise |
| 3 ms of timer slack for Go's monitor thread | 12.2 against 12.5 | 37% fewer timer interrupts, and 2% less CPU. It needs a privilege |
| 40 MiB between collections | 13.0 against 12.5 | |
| no zeros ahead of the log | 12.8 against 12.5 | 13% fewer bytes, a third more writes, and a tenth more CPU in the voters |
| a hedge after 1.4 times the usual round trip | 12.3 against 12.5; on 11 machines, 18.6 against 15.5 | |
| a third prompt follower | 11.6 against 12.5 | 12% more CPU, and a quarter more syncs |

**The inode's write could not be avoided.** On ext4 without a journal, every `fdatasync` writes the data, then the inode, and then flushes, because each write changes the file's time.
The kernel's clock for that ticks every 4 ms, so no two rounds share a time. Mounting with `lazytime` changed nothing: a small C program still slept three times for each sync.
Pages that were made dirty ahead through a mapping might avoid it, but each record would need pages of its own, which is another format. It was not built.

**Nor is there anything large left in the program.** In `perf` of a whole machine, a third of the voters' time is the append, most of it in the kernel. Decoding Raft's messages is 6%, half of that the copy of the entries.
Go's monitor thread is 4%, setting timers 2%, and collecting 1%. Each wake-up begins with cold caches, so the cost is spread over everything that a round touches. Profile-guided optimization was
therefore not tried: it could shorten only the part that is Go code, and would slow every first build.
