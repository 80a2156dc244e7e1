# Latency in a whole fleet
<!-- topic: speed -->

Under [the standard load](standard-load.md), a tenth of the fleet had a calm write p99 of 12 to 14 ms, and missed 15 through every fault. [Other changes](many-clients.md) removed the costs that grow with groups times clients.
This page is about what is left: rounds, packets, and where leaders run. **One change was kept, and three features were deleted.** [The runs of the result](../docs/evidence/scale.md) have their own page.

## Two commands removed

With `CLIENT PACE`, a client that sent most of a group's calls held them for the next round, in the leader's place ([client-batches](client-batches.md)). Under the standard load no client sends more than
a two-hundredth of a group's calls, so the rule never applies. Through the proxy, where it did apply, it saved up to a tenth of the processor and cost a millisecond ([proxy](proxy.md)).
With `CLIENT URGENT`, a connection's requests began a round early. Creates sent that way fell from 13 to 9.1 ms at the median, their p99 stayed at 24, and the voters used 12% more CPU.
253b31b removed both. An older client takes the refusal of either as it would from an older voter, and carries on.

## The trials

All are in 53ff58d, chosen by `MUSTER_TRIAL`, and 20bb10c removed the losers. The builds that ran were d6f7495 and 7bed6b5. A virtual machine's host moves p99 by more than any of them does, so the setting changed on all machines together every two seconds.
There were 40 groups, 85,000 commands a second and 200 or 210 clients, with TLS. Each row is 8 to 14 s in all, so differences in p99 of under 2 ms mean little. The median and the costs are steadier.

These ran on 20 servers, most of which had six cores and also ran the clients. Each cell has two runs, or one.

| | write p50, ms | p99 | voters' cores | packets a command |
|---|---|---|---|---|
| as it was: 4 ms, stretched when the leader wakes late | 7.2, 7.2 | 20.4, 16.5 | 11.6, 11.8 | 3.63, 3.59 |
| a third prompt follower (the second without stretching) | 7.0, 6.8 | 16.9, 15.7 | 13.0, 13.2 | 3.77, 3.81 |
| **rounds of 3 ms** (likewise) | 6.3, 6.3 | 15.3, 13.8 | 12.4, 12.7 | 3.75, 3.76 |
| rounds of 2 ms | 6.2 | 18.1 | 14.2 | 4.11 |
| 3 ms and a third follower | 6.3 | 14.5 | 14.6 | 4.08 |
| 2 ms and a third follower | 6.2, 6.5 | 15.2, 16.9 | 16.2, 16.8 | 4.48, 4.52 |
| a read with no write ahead of it begins a round at once | 7.0 | 16.5 | 13.4 | 4.36 |
| a round goes to all after 1.25 times the usual round trip, not twice | 6.7 | 19.1 | 11.3 | 3.68 |
| no threads to help with writing, and clients read once a round | 6.9 | 17.2 | 11.1 | 3.61 |
| **no stretching** | 6.8 | 15.4 | 11.1 | 3.61 |
| **late acknowledgements** (the second also without stretching or helpers) | 7.0, 7.1 | 17.8, 16.4 | 11.3, 11.7 | 3.47, 3.48 |

Stretching was made for crowded machines, so this is the same load on ten four-core servers, with clients elsewhere:

| | write p50 | p99 | voters' cores | all machines' busy cores | packets |
|---|--:|--:|--:|--:|--:|
| as it was | 8.1 | 18.2 | 9.7 | 45.8 | 3.78 |
| no stretching | 7.9 | 17.5 | 9.9 | 46.4 | 3.85 |
| **and late acknowledgements** | 7.6 | 17.0 | 9.6 | 44.0 | 3.57 |
| no stretching, and rounds of 6 ms | 8.8 | 20.7 | 8.6 | 43.3 | 3.57 |

- **Late acknowledgements, kept.** A connection that carries ten calls a second looks idle to Linux, which then acknowledges each reply at once. The Go client now clears `TCP_QUICKACK` before each write, so that a request within 40 ms carries the
  acknowledgement. That saves 3 to 7% of all packets. We had expected 10%. The rest cannot be saved on such a connection, since the kernel waits no longer. Fewer groups, or [affinity](../docs/reference/go-client.md#calling-few-groups), do save it.
- **Stretching, deleted.** It saved at most 2% of the CPU, even on the crowded servers, and added a little to the median. On saturated ones, [a longer `round_interval_ms` does as well](stretching.md).
- **Rounds of 3 ms are the best setting for latency here,** at 7 to 13% more CPU. Shorter ones lose in queues what they save in waiting. The default stays at 4, and [the sizing table](../docs/operate/sizing.md) says when to change it.
- **A third prompt follower costs 12% more CPU,** and gains less than a shorter round does for the same. It had taken 1.5 ms off p99 over a delay line, where CPU was free.
- **Reads that do not wait cost a fifth more packets,** since each needs a quorum of its own. A lease would avoid that, but reads would then depend on clocks.
- **Leaders that move more readily gained nothing.** A leader hands over if another voter would be three times as fast. The trial did so for 1 ms, and measured far more often. Two fleets of 20 groups ran side by side on the same machines
  for 50 s: p99 was 11.0 ms with the old rule and 11.7 with the trial. The trial made nine handovers, seven of them while the sessions were being loaded. A busy host holds a machine back in bursts of seconds, which probably end before a leader has measured twice.
  Those machines were fairly quiet then, and [on worse ones it did help](leader-margin.md).

## Where nothing was found

- **The voters' profile is flat.** In `perf` on one machine, the append is 25%, sending 16%, sleeping and waking 10%, and the store 6%. [Round costs](round-costs.md) went through those.
- **The client allocates little that it could avoid.** Of about 1.9 KB for each command, 0.8 are the values that it returns, and no other place has over 0.13. Its collector's effect on the tail is better cut by running more client processes, each with fewer calls.
- **Marks and gossip** are under 0.04 packets a command, or 1%.

## What the tail is made of

Mostly of time that a host takes from its virtual machines. In one run of 135 s with one build and one load, the p99 of a second was 11 to 13 ms while no machine lost more than about one core, and 27 to 39 while one lost three.
A slow server can be left by its leaders, but a slow client machine cannot, and one of ten is a tenth of all calls.

## CPU against 2d2e0b2

**The aim of 75% was narrowly missed.** Ten groups and 200 clients ran on an otherwise idle 32-vCPU EPYC, three times each in turn, with the new client for both:

    go run ./tools/measure --muster BUILD --secure --fleet 10 load --clients 200 --duration 20s

| | voters' cores | write p99, ms | packets a command |
|---|---|---|---|
| 2d2e0b2 | 5.48, 6.20, 6.34 | 10.8, 11.7, 11.1 | 4.80, 4.92, 4.83 |
| 20bb10c | 4.27, 4.76, 4.96 (78, 77 and 78%) | 7.8, 8.2, 8.0 | 3.54 each time |

Most of that comes from the consumers and the sweeper.

**One group's peak looked unchanged** in three noisy pairs. [Later runs](runs/one-machine-4e8ea2e.md) put it a few percent lower. This is `measure --secure ladder 150000 220000 --plain --duration 6s`, in the same way. Neither build holds 220,000.

| | write p99 at 150,000 | voters' cores | write p99 at 220,000 |
|---|---|---|---|
| 2d2e0b2 | 100.9, 12.2, 16.5 | 3.04, 2.24, 2.26 | 1,147, 28, 322 |
| c081e32 | 18.0, 20.9, 14.0 | 2.38, 2.41, 2.25 | 528, 432, 63 |

## The whole fleet

[It ran on two sets of machines.](runs/scale-before-witnesses.md#the-whole-fleet) On the first, calm p99 was 56 to 73 ms. We had put the clients on the servers' machines, since at a tenth that was about as good as separate ones.
That guess was wrong, or the machines were slower. The second set had clients on machines of their own, [spare connections](spare-connections.md) and [a smaller margin for slow leaders](leader-margin.md). It had 38 ms in its first half minute, and 32 in the next with a leader frozen, over a floor of 16.

- **The limit is each server's tunnel,** which is one thread. The median server was busy for 2.6 of its four cores, and yet an echo from it had a p99 of 18 ms. A tenth of the fleet has the same calls for each server,
  but sent 40,000 packets a second where the whole sent 52,000. The floor's rose likewise, from 26,000 to 34,000, so the tunnel probably gathers fewer packets into one when it has more peers.
- **Every other second was bad:** about 38 ms, against 23. The floor showed the same rhythm, more weakly, and no tenth did. [An earlier run](runs/whole-fleet.md) traced it to the tunnel and the machines' management process.
  We looked again in our own code, and 1,000 voters on one machine showed no such period in their packets or their CPU.
- **Fewer groups help.** With one leader to each server, and so 156 groups, the median server sent 38,000 packets, the voters used 109 cores in place of 143, and p99 was 27 ms. At a tenth that cut the CPU as much, but not p99.
- **Few clients to each group help most.** The plain load held 14.7 ms on the same machines, with 28,000 packets. It also has no aliases, so this is the most that [affinity](../docs/reference/go-client.md#calling-few-groups) could give.
- **The cut left too little slack.** 18 servers then led five to seven groups, where the mean is 2.6, and their rounds took up to 50 ms. That exposed [split votes](split-votes.md).
  `init` gives a group neighbouring hosts in each zone, so the loss of 30 neighbours falls on about 60 others. By our estimate a random placement would overload nearly as many, and we did not try it.
- **The drain's first second had a p99 of 115 ms.** Copying its 300 volumes beforehand, through the same tunnels, gave seven seconds of 49 to 74.
- Leadership changed hands about 700 times in 170 s, half of them away from a slow machine. Those left a group without a leader for under 50 ms.

What to try next: a real network, where a packet costs a fraction of this; the standard load with affinity; and a limit on the leaders that one machine inherits.
