# Runs with the plain load

This was the page on scale until [the standard load](../standard-load.md) replaced the plain one. [That page](../../docs/evidence/scale.md) has the runs since.
The clients of these builds could [time their own batches](../client-batches.md), which today's cannot.

The target is 400 groups: 2,000 voters, 9 million 1 KiB sessions, and 250,000 writes and 600,000 reads a second with write p99 under 15 ms.
Most of this page measures a tenth of that: 42 groups at 89,250 operations a second, on 21 two-core virtual machines in three zones, with two four-core clients.

**With no fault it holds 15 ms, and with a zone cut off it holds 50. Through a drain, or the loss of 15% of its machines, it held 15 ms in two runs of three, with little to spare.**
Those figures need each group's calls to come from one client process. No answer was wrong in any run on this page. In the first table, no call failed while its group had a majority.
**[Power cuts](#power-cuts) lost no saved write. [The whole fleet](#the-whole-fleet) missed 15 ms,** with a calm p99 of 16, 25 and 27 on three sets of machines.

## Results

Every run has real syncs, TLS for peers and clients, an `ID` on every write, and every answer checked. The load is open-loop and goes through the Go client.
Each figure in a list is one run, and *calm* means with no fault. Times are in milliseconds, and the *worst window* is the highest write p99 of the whole fleet in any ten seconds.

| | target | measured | met | commit |
|---|---|---|---|---|
| calm: write p99 | 15 | 12.2, 12.3, 13.9 | yes | e0c4bd1 |
| calm: write p99.9 | 15 | 31, 17, 26 | no | e0c4bd1 |
| the first release, run a minute before each of those: p99; p99.9 | | 12.9, 12.6, 13.8; 21, 28, 20 | | 47451f2 |
| cores used by all the voters in those runs, against the first release | 70% | 7.7, 7.9, 8.0, against 9.3, 10.2, 10.4: 77 to 83%. Counting the kernel and the network's tunnel too, 70 to 72% | no | both |
| calm, on 15 machines: p99 | 15 | 13.2, 14.6, 15.7 | in two of three | e0c4bd1 |
| calm, on 12 machines, with `round_interval_ms = 5`: p99 | 15 | 26.2, 19.5, 19.5 | no | e0c4bd1 |
| the same on 11 machines | 15 | 27.1, 22.4, 25.6 | no | e0c4bd1 |
| calm, with ten clients to each group, all on the two client machines: p99 | 15 | 39, 45, 41 | no | e0c4bd1 |
| the same on ten client machines | 15 | 22.0, 15.9, 15.2; the first release, in turn with it, had 20.0, 16.5, 17.2 | no | 876207e |
| three machines of one zone are cut off for 20 s, and return: worst window | 15 | 13.3, 13.8, 17.4 | in two of three | e0c4bd1 |
| the same: longest call | 200 | 139, 126, 336 | in two of three | e0c4bd1 |
| 32 voters are drained to other machines, and for 4 of them a copy competes for the slot: worst window | 15 | 20.5, 14.8, 14.8 | in two of three | e0c4bd1 |
| a zone is cut off for 20 s, and returns: worst window | 50 | 29.7, 14.8, 15.9 | yes | e0c4bd1 |
| the same: longest call | 200 | 307, 156, 171 | in two of three | e0c4bd1 |
| five machines freeze, 6 s apart: longest call | 200 | 274, 391, 188. By the logs of the first two runs, a group's first failover left it without a leader for 76 to 104. Its second or third within seconds took up to 342, because [those wait longer](../fast-failover.md) | in one of three | 85ed324 |
| one machine has 20 ms of delay: time until p99 is as before | 10 s | 4, 3, 3 s | yes; p99 was 13 to 17 before and after, and higher around the third | 85ed324 |
| one machine loses 3% of its packets, or its disk is held to 100 operations a second | 10 s | single seconds of up to 98 ms, and no lasting rise | yes, but p99 was 15 to 18 before the fault too | a8146f7 |
| one machine's processors are taken by other work: time until p99 is as before | 10 s | 8, 2, 1 s; in the first run a call took 1.1 s | as in the row above | a8146f7 |
| seven machines have 20 ms of delay for 70 s | leadership settles | 8 changes of leader in the first 2 s and one later; p99 82 (one run) | yes | 0ed47cd |
| a client's first look-up of an alias: p99 | 15 | 11.3, 12.0, 11.8 | yes | f77e46e |
| a repeated look-up: p99 | 15 | 9.7, 10.2, 11.5 | yes | f77e46e |
| a create with three aliases: p99 | 15 | 18.2, 19.4, 19.2 | no | f77e46e |
| the same, with the aliases reserved ahead of time | 15 | 9.2, 9.9, 9.9 | yes | f77e46e |
| the same, not reserved, through an [urgent client](../two-step-calls.md#a-second-attempt) that makes few calls | 15 | 13.8, 13.7, 15.0 | barely | f77e46e |
| five times the sessions: p99 | 15 | 11.6, 12.4, 12.7 | yes | f77e46e |
| 4 KiB values: p99 | 15 | 16.8, 15.1, 14.3, 15.8. Another set of machines had 46 and 59 at 0ed47cd, which [no change explains](../large-values.md) | in one of four | f77e46e |
| 40 groups become 50, and 40 again: time | 2 min each | 62 to 64 s to grow, and 77 to 80 s to shrink (six runs on one set of machines) | yes | 3f36fd4, 9fc2540 |
| the same: worst window | 15 | 22.5, 18.4, 25.6 | no | 3f36fd4 |
| the same: longest call | 100 | 498, 268, 161 | no | 3f36fd4 |
| three later resizes, when p99 was already 20 to 31 beforehand: worst window | 15 | 20.5, 69.6, 25.6 | no | 9fc2540 |
| the same: longest call | 100 | 266, 299, 268 | no | 9fc2540 |
| for comparison, a run with no resize, between the first two resizes | | worst window 13.3, longest call 105. [The journal](../resize-pace.md) has all runs, and what the long calls were | | 3f36fd4 |

The runs at e0c4bd1 were all on one set of machines, and those at f77e46e were all on another. At e0c4bd1, each of the three repetitions used a new fleet, which ran calm, lost three machines, lost a zone and was drained.
A different zone was cut off each time. The runs at 0ed47cd and a8146f7 were on other sets of machines, before
[clients sent one batch for each round](../client-batches.md). That build missed all three targets for the worst window: it had 18 to 23 when three machines were cut off, 31 to 37 in a drain, and 59 to 139 when a zone was cut off. Its calm p99 was 12 to 20. Runs last 15 to 200 s.

**Each group's calls come from one client process,** unless the row says otherwise. That lets the client set the pace of rounds, which saves a third of a machine's packets.
**With ten clients to each group, these machines miss 15 ms.** Nearly every call is then a packet of its own each way, and a server has nearly three times the packets.
Two client machines could not carry that many. With ten, the miss was narrow except when one of them lost 1.7 cores to its host, and the voters used 91 to 96% of the first release's CPU.
The runs at 876207e and 85ed324 were on one more set of machines, with ten client machines.

**Why there is so little to spare.** A write waits up to 5.5 ms for its round, and then needs two round trips and a sync. A bare UDP round trip took 1.3 to 1.5 ms at the median and 3.5 to 5 at p99.
The voters use 0.4 cores of each machine, and the kernel and the network's tunnel use half a core. The host's own work for a virtual machine also counts against its two cores. So a single machine on a busy host raises the fleet's p99.
One machine lost up to 0.85 cores to its host in the first drain, and one lost up to 0.5 in the first zone failure. The drain's window of 20.5 came after its last voter was seated.
Each machine's network also seems to [stall for 50 ms or more every two minutes](../large-values.md#the-bad-seconds-were-the-networks), which is much of the p99.9.

**The fewest machines that hold 15 ms with no fault are about 15,** or 150 for the whole load. Twelve machines and eleven did not hold it in the runs above, during which a client machine lost 0.3 to 0.9 cores to its host.
In [short trials](../client-batches.md#who-should-wait) half an hour earlier they had 14.7 and 15.5, with 7 ms between batches. Ten were not tried.
If three machines in three different zones are lost, some group loses its majority, and that group refuses calls until one is back.

[data/two-core-machines.jsonl](data/two-core-machines.jsonl) has a summary of every run, with the round trips and the machines' load.
The journal has [the earlier runs](scale-faults.md), better and worse, and [what was changed since](scale-slack.md).

## Power cuts

At 13e50c6, two fleets of five four-core virtual machines lost power 48 times under load. Each cut discarded whatever had not been synced, and the voters were started again 3 s later.
Each fleet was offered 20,000 calls a second, half of them writes, with TLS. [The audit](audits.md#power-cuts) has the method and the checks: **no write was lost and no answer was wrong.**

| machines cut, of five | times | what clients saw |
|---|---|---|
| one | 8 | write p99 of up to 106 ms in the second of the cut |
| two | 10 | up to 623 ms in nine of the cuts. In the tenth, a third voter was still catching up from a cut 11 s before, so its group had no majority, and calls failed |
| three | 10 | no service, and then recovery with no operator |
| all five | 16 | the same |
| two, and the other three 5 s later | 4 | the same |

A group went without a write for 13.9 s at most, counting the time that its machines were off. After an outage the client took about 5 s to work off the calls that had queued.
A machine's voters were all ready 1.5 to 11.5 s after their start, and up to 21 s in the first run, whose cuts overlapped.

![Write p99 for each second of a run with ten power cuts](data/power-cuts.svg)

The picture is the second run of the four-group fleet. Between cuts its write p99 was 14 to 20 ms in most seconds, which misses 15 ms. These are not runs for speed: each group had
5,000 calls a second and a recorder besides, the disks were loop devices, and no bare round trip was measured. The median machine was about half busy.

**The cuts were [repeated](audits.md#the-cuts-repeated) after restarts and catching up had changed**, with 22 cuts of a four-group fleet under the same load. Again nothing was lost and no answer was wrong.

| commit | cuts | a machine's voters were all ready after | longest gap in writes, counting the time without power | write p99 in the second of a cut that left a majority |
|---|---|---|---|---|
| 175d114 | 16 | 1.6 to 6.1 s, and once 11.5 s | 8.9 s | up to 188 ms |
| 876207e with the fix of 9ce1149, which mends the cause of the 11.5 s | 6 | 1.2 to 6.5 s | 8.8 s | 102 ms |

Between those cuts, write p99 was 11 to 14 ms in most seconds. [data/power-cuts.jsonl](data/power-cuts.jsonl) has a summary of each run.

## The whole fleet

This is all 400 groups at 850,000 operations a second, on 200 two-core servers, through the Go client with one client process to each group. **It missed 15 ms on every set of machines, calm and through the faults.**
No answer was wrong. Each column is one separately started set, and each figure is one run. Times are in milliseconds.

| | first set, 09afd13 | second set, 1dcbc4a | third set, 0dca629 |
|---|---|---|---|
| client machines | 10 of eight cores | 20 of four cores | 20 of four cores |
| a bare round trip at the median server: p50, p99 | 1.4, 5.5 | 2.1, 9.1 | 1.4, 5.9 |
| the median machine's load, as its host counts it | 79% | 81% | 65% |
| calm for 180 s: write p50, **p99**, p99.9 | 9.0, **25.2**, 48 | 10.2, **26.6**, 44 | 7.4, **16.3**, 39 |
| the voters' cores | 90 | 115 | 81 |
| 30 machines are cut off for 20 s: worst window; longest call | 35; 557 | 94; 11,740 calls failed, because one client could not reach one leader | 22.5; 354 |
| 300 voters are drained to other machines, 30 with a competing copy: the same | 33; 565 | 49; 3,080. Only 19 clients took part | 23.6; 303 |
| the last of those voters is ready after | 9.9 s | 17.6 s | 9.5 s |

The machines' speed varies a great deal. The first release, 47451f2, once held a p99 of 11.8 ms on 88 cores, with no fault and through a private load driver.
On the second set it had **31.7 ms on 134 cores**, and this build had 21.6 ms on 113 a minute and a half later (30 s each, once).
So ten voters on two cores are too many to hold 15 ms on whatever machines one is given. The whole load has not been tried on more.

[data/whole-fleet.jsonl](data/whole-fleet.jsonl) has a summary of each run, and [the journal](whole-fleet.md) what was learned from them.
[Earlier runs](scale-first-release.md) include power cuts, 2,000 voters on one machine, and what a voter needs in memory, disk and network.
