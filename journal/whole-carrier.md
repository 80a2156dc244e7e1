# The whole carrier, with witnesses
<!-- topic: speed -->

## The questions

One machine cannot answer these, since it has no network, and cannot make 850,000 calls a second beside the voters.

1. Which layout is cheapest? On one machine, fewer and larger groups always win. But a leader's machine must carry all of its group's packets, and a witness's leader
   all the bytes that its groups write. How large may a group be, and how many may share a witness? A tenth of the load, on about 30 machines, can say.
2. Does that layout hold a write p99 of 15 ms at 850,000 commands a second, with 9 million sessions and 200 clients, and through a drain, a pause and a loss of power? That takes the whole load.

**Chosen:** 7,100 commands a second for a group, and 18.5 MB a second for a pair of witnesses. That makes 120 groups and 15 pairs. **The answer to the second question is no;** [the results](../docs/evidence/scale.md) have the figures.

All runs had the standard load through pipelines, 200 clients, TLS and real syncs, on virtual machines (AMD EPYC) whose network is a tunnel in user space. No answer was wrong in any. Times are in milliseconds.

## Layouts

Each letter is another set of machines, and each row one run. Sets differ by more than layouts do, so only rows of one letter can be compared, and those roughly.
*Before* is 870371d0. *After* has [an unpaced witness and up to 16 rounds in flight](aligned-rounds.md). A *loop* disk is a file on the real one, which is what lets its power be cut.

| set | groups, witnesses | servers | code, disk | commands a second | write p50 / p99 | floor | µs a command |
|---|---|---|---|--:|---|---|--:|
| A | 16, 2 | 16 of 4 cores | before, loop | 85,000 | 23.6 / 60 | 3.3 / 19, at 60,000 | 139 |
| A | 16, 4 | | before | 85,000 | 17.7 / 33 | | 154 |
| A | 16, 4 | | before | 8,500 | 15.0 / 27 | | 969 |
| B | 16, 2 | 16 of 4 | the trials below | 85,000 | 18.7 / 44 | 4.2 / 19 | 181 |
| B | 16, 16 | | the trials below | 85,000 | 18.8 / 62 | | 218 |
| C | 8, 2 | 8 of 8 | after | 85,000 | 12.5 / 40 | 2.9 / 12.4 | 142 |
| D | 8, 2 | 9 of 6, chosen for quiet hosts | after | 85,000 | 13.9 / 25 | | 144 |
| D | 8, 2 | with the three busiest hosts | after | 85,000 | 14.5 / 26 | | 135 |
| E | 80, 20 | 81 of 8 | after, loop | 816,000 | **32 / 86 to 139** | | |
| F | 12, 4 | 12 of 6 | after | 85,000 | 13.5 / 42 | 3.1 / 10.4 | |
| G | 12, 4 | 12 of 6 | and each entry noted once | 85,000 | 12.5 / 22 | | 168 |

- **The median is hops, not work.** A bare round trip took 2.1 to 3.3 ms, idle or not, and a write makes three in a row: to its leader, to the witness's leader, and to that one's followers.
  With a sync, half a round and the generator's tick, that is about 11 ms. A tenth of the load was therefore hardly quicker. Before witnesses there were two round trips, and a median of 10 to 11.
- **Larger groups were hardly cheaper.** We had expected 20 to 40 groups at about 80 µs, as on one machine. But each client has so few calls for a group that nearly every one travels alone, and here a packet is dear: servers that only answer took 95 to 105 µs.
- **A tenth misled us about the whole.** Eight groups were as quick as twelve, so we first chose 80. With 150 peers, each machine's tunnel saturated at the same packet rate: a bare round trip between clients took 10 ms at the median, against 2.6 in set D.
  Witnesses' leaders sent up to 143 MB a second. So the final layout has two thirds of that load on each server, client machine and witness. We did not find which of the three mattered most.
- **Witnesses must be sized by bytes.** A note carries its round's writes. `init` gave one pair to 40 groups, however busy, and [led most witnesses from a few hosts](bugs/witnesses-leaders-share-hosts.md).
- **A loop disk added 3 to 5 ms** at the median on A and D, so the cut of power got a fleet of its own. In the final layout it added under 1.

## Trials on set B

The setting changed on all machines together every three seconds, three times for each. A cell is the median of six seconds. Each row adds to the one above.

| | one pair: p50 / p99 | a witness on each group's own servers |
|---|---|---|
| as it was | 18.9 / 37 | |
| 16 rounds in flight, not 4 | 19.5 / 46 | |
| both witnesses share the notes | 18.4 / 44 | 17.4 / 35 |
| the witness waits neither for its pace nor for its last round | 16.6 / 41 | |
| nor does a group wait for its last round; longer tails | 16.1 / 38 | 17.4 / 40 |
| rounds of 2 ms | 17.4 / 36 | 22.0 / 72 |
| rounds of 1 ms | 19.5 / 41 | 25.1 / 76 |

A witness that is led from its group's own machine should save a round trip. It gained nothing, since those machines then had twice the syncs and bytes. Shorter rounds lost in queues what they saved in waiting. No setting moved p99 beyond the noise.

## What the tail is made of

Of the slowest machines. In set F, the groups led from quiet ones had a p99 of 17 to 24, and one led from a machine that lost 0.8 cores to its host had 39 to 147. Another leader, on a slow processor, had a median of 115 for twenty seconds of a drain.
Neither handed over, though witnesses' leaders did. The likely reason is the rule that a leader which uses half a core stays, since its load would follow. It was made for a group at its peak, but a group of this size is near half a core all the time.

Two changes were tried, each switched on halfway through one run. Neither set had a machine as bad as F's, so they showed nothing, and neither was kept.

| | p99 before | after |
|---|--:|--:|
| a leader may leave if its host steals a tenth of its time ([the patch](patches/leaving-a-busy-host.diff)), on D | 25 to 28 | 27 to 29 |
| it stays only from 0.9 cores on, on G | 23.7 | 21.9 |

## The final layout at full size

c6019fc4 ran on one set of 256 machines. We first left out the ten servers and four client machines that lost most time to their hosts under a light load. The runs were in this order, and the last had loop disks.

| run | write p99 in each ten seconds | answers checked |
|---|---|--:|
| calm | 70, 66, 66, 66 | |
| then a frozen leader | 55, 53, 53, 53, 59, 53 | |
| then 113 volumes are copied, and drained | 61, 61, 59; 86, 66, 64 | |
| then a zone is cut off, and returns | 524, 139; 205, 78, 82 | 190,798,553 |
| 300 volumes are copied, and drained | 123, 111, 78; 197, 102, 94, 74, 102 | 83,322,714 |
| the floor | 31, 41, 35 | 54,387,852 |
| a new fleet: calm; no power; calm | 53, 47; 5,767, 1,376; 53, 55 | 74,753,608 |

- **The network makes much of the tail.** In the first calm run, a bare round trip from the median client machine had a p99 of 35, against 7 at a tenth of the size. Inside the leaders, 14% of writes took over 15 ms, and 1.9% over 30. One sync in a hundred took 4.
- **Every other second was bad,** about 75 against 40, and the floor showed the same more weakly. [An earlier run](runs/whole-fleet.md) traced that rhythm to the machines. We did not trace it again.
- The median server's voters used 0.92 cores, and the median witness host's 0.62. That makes about 160 µs a command. The network took more than that again.
- Leaders handed over as too slow 136 times in the first five minutes, so the rule about half a core does not hold them all.
- The last voter of the large drain took 45 s to be ready. We did not find how much of that was the tool's copying. Two racing copies had been torn by it, said so, and were refused.

## What to try next

1. A real network. Here even the floor misses 15 ms.
2. Take a hop out of a receipt. A note goes to the witness's leader, on to its followers, and back the same way, where a commit needs half of that. Each hop is about 1.3 ms here.
3. A budget for sending notes to both witnesses. On E their traffic was about 1.8 times what the writes needed. Part of that was entries noted twice, which is mended.
4. Let the leader of a large group leave a slow machine, and test that on a machine that is slowed on purpose.

## Mistakes

- `scale` used two ports that witnesses now have, drained voters between the witnesses' hosts and the others, and judged a frozen leader's answers only where hosts had no names. All three are mended.
- On C, fleets of 4 and 16 groups did not all form, and we had kept no logs. The floor's servers probably still held their ports. So groups of 21,250 commands a second were never measured on many machines.
- On E, two of 50 client machines started before the servers, and took no part. A ladder of rates there, which would have shown where it saturates, had a wrong flag and offered no load.
- On A, loading eight groups on loop disks took too long, and the run never began.
