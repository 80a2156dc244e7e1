# One machine, before witnesses

This was the manual's page of benchmarks up to `939c3e24`. [Today's page](../../docs/evidence/benchmarks.md) has the commands.

One group of five voters handled **180,000 operations a second for three minutes, with a write p99 of 11 to 13 ms**, on 2.1 cores. Five members of etcd handled 18,000 at
12 to 14 ms, on 7.7 cores. In short runs the latest code had 11 to 12 ms, and etcd 11. No answer was wrong in any run on this page. [scale.md](../../docs/evidence/scale.md) has the runs on several machines.
These runs had no witnesses, which [cost time and CPU](../witnesses.md#first-measurement).

A load *holds* if 99% of its writes are answered within 15 ms. Every run is listed, and those that missed their target are in bold. Cores are those of the voters, without the client.
The *Go client* is [the one that we ship](../../docs/reference/go-client.md), and it made the calls unless a row says otherwise. Older commits cannot use it, so they used their load generator's own.
That *private driver* costs less and adds less delay.

## The latest code

The fixes of feature level 4 came after all the runs on this page, and were [timed on their own](cost-of-the-fixes.md).
These are short runs of commits near 4e8ea2e. [The journal](one-machine-4e8ea2e.md) has each command and run.

| what | now | 2d2e0b2 | target |
|---|---|---|---|
| one group at 180,000 a second: write p99, ms | 11.3, 12.2, 11.7 | 11.1, 13.7, 14.1 | no worse |
| at 240,000, in nine pairs; six later | **14 to 1,319, median 36; 15 to 88, median 22** | 12 to 1,245, median 15; 15 to 541, median 20 | no worse |
| ten groups, 200 clients, standard load: cores | 4.8, 4.4, 5.0 (72, 69, **76%**) | 6.7, 6.4, 6.6 | 75% |
| their write p99, ms | 7.6, 7.4, 7.6 | 11.8, 10.6, 9.2 | no worse |
| a create with three aliases, over that p99 | **1.8** each time | 1.9, 1.8, 1.9 | 1.5 |
| a frozen leader's gap with 200 clients, ms | 166, 182, 169 | | 200 |
| a client cut off from its leader: longest call, ms | 694, 700, 694 | | 1,000 |
| 400 idle groups with aliases and 200 consumers: cores | 4.9, **5.1, 5.1**; up to **8.5** for ten seconds | | 5 |

Beside the first row, c06113b had 8 to 9 ms at 90,000 a second, on 4.5 cores. [Runs of efb9e87](against-2d2e0b2.md) on a noisier machine had **15 to 18 ms** at 180,000, and etcd 13 to 28.
There 40 idle groups took **7% more** CPU than at 2d2e0b2, whose frozen leader's gap was 90 to 100 ms. A new user reached 2,000 voters in 3.2 to 3.8 s at 261cd67, and in 7.5 to **13.8** at c081e32 on another machine. The aim is 10.

## Earlier commits

| what | result | target | commit |
|---|---|---|---|
| one group, 180,000 a second for 180 s | write p99 10.6, 12.5, 11.6 ms; 2.1, 2.3, 2.1 cores | 15 ms | 1dcbc4a |
| the first working version, 90,000 for 60 s, private driver | 9.3, 9.0, 9.5 ms; 4.5 cores each time | 15 ms | c06113b |
| etcd, 18,000 for 60 s, through its own client | 12.2, 11.8, 13.5 ms; 7.6, 7.7, 7.8 cores | 15 ms | etcd 3.7.4 |
| pause in writes at 90,000 a second, when the leader is killed | 101, 55, 38 ms | 300 ms | 1dcbc4a |
| when it freezes | 93, 117, 92 ms | 200 ms | 1dcbc4a |
| when it gets SIGTERM | 39, 11, 11 ms | 100 ms | 1dcbc4a |
| when it is replaced by `muster replace` | 16, 9, 11 ms | 100 ms | 1dcbc4a |
| longest pause in a client's writes while another attacks the group, in 67 attacks a run | 33, 33, 36 ms, and no election | 100 ms, and none | 1dcbc4a |
| one client process on four cores, 200,000 calls a second over 40 groups | write p99 **64.0, 24.7, 22.0** ms; **15.9**, 14.9, 14.3 µs a call | 15 ms; 15 µs | 1dcbc4a |
| the same, offered 400,000 | 294,000, 264,000, 282,000 a second answered | 180,000 | 1dcbc4a |
| ready again after `kill -9` at 90,000 a second: a follower | **2.56**, 1.95, 1.55 s | 2 s | 110b280 |
| the leader | 1.63, 1.50, 1.52 s | 2 s | 110b280 |
| all five | 3.9, 3.3, 3.1 s | 5 s | 110b280 |
| writes of 20 groups during a backup | p99 **21.9**, 13.5, 13.4 ms | 15 ms | 6c9b456 |
| 9 million sessions of 256 bytes: backup; restore | 14 s each time; 71, 46, 38 s | | 6c9b456 |

![Write p99 against load, for one group](data/one-group.svg)

Each point is a run, and the lines join the medians. Points over a second are drawn at a second. Most of Muster's are [short runs](one-machine.md#the-peak-of-one-group). etcd's at 14,000 and 22,000 are
[from an earlier day](earlier-benchmarks.md), as are all the figures that this page has replaced.

## How it was measured
- **The load** of the earlier commits is that of `muster bench --plain`, which has no aliases or expiry events: 22,500 sessions of 1 KiB in a group, some far more popular than others (Zipf 0.9), and 250 writes for every 600 reads.
  Requests are sent on a schedule, whether or not earlier ones have been answered, and are timed from when they were due. A failure counts as 5 s. [Every answer is checked](../load-generator.md).
- **Muster** syncs to a real disk, takes snapshots, and uses TLS between voters. Clients are on loopback. They use TLS only with 200 clients and over 40 groups.
- **The machines** were 32-vCPU AMD EPYC virtual machines that ran nothing else. All voters share one disk. The rows of 1dcbc4a, c06113b and etcd took turns on one machine.
  Such machines share their hosts, so the same run can differ severalfold from one minute to the next.
- **etcd** has the same generator and an easier job: plain overwrites, no request IDs to remember, and no TLS.

## Other misses, and worse runs
- **Short runs on a busy host were far worse:** a write p99 of up to 143 ms at 220,000 a second, and 1,434 at 260,000. One client process had 96 ms at 100,000 calls a second in one run of three ([every run](one-machine.md)).
- **A restart at 90,000 a second takes 1.5 to 2.6 s,** and missed 2 s in one run of six. The voter must load and copy the remembered replies, which were then kept for 125 s and are now kept for 225 ([details](../restarts.md)).
- **Ten groups with 200 clients on four cores,** where they need 4.7, answer every call, but with a p99 of 0.8 to 3.8 s. With older Go clients they collapse ([details](../slow-groups.md)).
- **With too few cores, a burst of load still causes an election now and then,** and a failover takes 130 to 180 ms with four groups on two cores, and up to 330 with six. With the same load generator for both builds, four groups on two cores had a p99 of 24 to 39 ms, against 59 to 70 for the first release ([details](../starved-leaders.md)).
- **A leader that freezes repeatedly costs more from the third time on,** since the wait doubles. That is [deliberate](../timers.md).
- **Recovery from an overload can be slow.** Offered 900,000 a second, a group answered 339,000 to 379,000. After that, two runs of three did not hold 15 ms again within the 4 s that were measured ([details](../fairness.md#what-it-cost)).
- **The backup run that missed** had a p99 of 27 ms with no backup too ([details](../backup-format.md#writes-during-a-backup)).
- **A resize raises the tail,** to [27 to 41 ms with 200 clients](scale-before-witnesses.md#a-tenth-of-the-fleet). With one client on 21 two-core machines, write p99 was 1 to 2 ms higher while hash slots moved, and more when the machines were noisy ([details](../resize-pace.md)).

## Not measured again
These figures are [from the first release](first-benchmarks.md), through its private driver. That page also has larger values, hot keys, a million sessions in a group, and memory.

- Redis 7.0.15, syncing every write, held 12,000 a second, and 48,000 if it never rewrote its append-only file.
- Four groups on one disk held 450,000 a second in two runs of nine. In the other seven, a program that only copies and syncs the same bytes missed its target too.
- With their default timeouts, a killed leader stopped etcd's writes for 1.0 to 1.2 s, and Redis's for about 21 s.
