# Why a resize delayed other calls
<!-- topic: moves and backups -->

The aim is that 40 groups become 50 and 40 again, each way in under two minutes, with write p99 under 15 ms in every ten seconds and no call over 100 ms.
The first run on several machines took 29 and 30 s, but its worst window was 70 ms and its longest call 440 ms. There was no run without a resize, and we did not know the cause.

All runs here were on one set of 21 two-core virtual machines with two four-core clients, under 85,000 calls a second, as [scale.md](../docs/evidence/scale.md#repeating-the-runs) describes.
The command ran on one of the clients. Times are in milliseconds unless they say otherwise. [runs/data/resize.jsonl](runs/data/resize.jsonl) has a summary of each run, by phase.
The builds named 259431b, 0334b0a and d61e816 were made before a rebase, so those commits have a few more changes from elsewhere.

## The causes

**Every move made work for every voter.** We began by profiling 40 idle groups with their data becoming 50, on one crowded machine. That took 83 core-seconds and 66,000 datagrams for about 400 moves.
39% of the time was in the routing map, and 7% in packing and unpacking. Each move changed its target's route, and each of 250 voters then checked two signatures and built a 32 KiB map twice.
Now a group sends its route only when its hash slots have not changed for 250 ms, and the map is built once (520a0f2). The source redirects meanwhile, and does so as soon as it has the receipt,
which is a round earlier than before.

**Moves were too large and too many at once.** Ten ran in parallel, each with 512 KiB in one entry, behind which the target's other writes queue. We then tried
sizes in turn on one fleet, for 20 s each, at the same 4 MiB a second (259431b; b4325b1 removes it). The voters had the change above throughout.

| | write p99 | in the pauses before and after | longest write | an order's time: median, p99 |
|---|---|---|---|---|
| orders of 64 KiB | 15.4 | 14.8, 12.8 | 127 | 34, 54 |
| **128 KiB** | 13.8 | 17.4, 12.8 | 115 | 38, 69 |
| 256 KiB | 17.4 | 12.8, 13.8 | 66 | 45, 73 |
| 512 KiB | 17.4 | 12.8, 14.8 | 156 | 57, 122 |
| the old command: 512 KiB, ten at once, shrinking | 25.6 | 13.8, 12.8 | 180 | |

That is one run of each, and the machines were still settling in the first pause, so it shows only that the small and even kinds are better. We chose 128 KiB, which is two hash slots here.
Below that an order is hardly quicker, since its time is that of its rounds.

Four times as many orders had to be cheaper. One look at the two groups now serves for a second, where each order had asked ten voters for their status. And each order goes to the first transfer whose
groups are free, so that few targets have news at a time. The looks at the whole fleet, before the first move, go from group to group and not to all at once. We did not measure these three separately.

**What was not a cause.** Starting 50 voters gave one second a p99 of 27, and forming their groups one of 28, in a minute whose calm seconds had 14 to 27. In the later runs, where the two come together, that second had 17 to 19, except in one run that was noisy before it began.
Retiring did not raise the p99. Nor is the client's wait for a frozen hash slot the problem. With each slow call's attempts printed (0334b0a), the longest that a move held up took 80 ms, in a whole run:
five `TRYAGAIN`s, one for each round, then `MOVED`, then the call. The first call to a new group, with its handshake, did not stand out. We saw no pattern that followed snapshots.

## Two things that pacing broke
- **Listings.** The old command paused after each move, so that anchors were sometimes fresh. With 30 orders a second they never are. So there is a rest of 1.2 s after every four seconds.
  While 8 groups became 12 in 37 s on one machine, listings of all 180,000 sessions took up to 5.7 s, against 1.5 s before, and missed none.
- **The end of a shrink crawled**: the last 77 hash slots took 20 s. A source keeps the replies of hash slots that have left, and we had divided its whole size by the few that remained.
  The status now gives the replies' share (48c0c83).

## The runs, in order

| commit | growing, shrinking, in s | worst window: before; growing; at 50 groups; shrinking | longest call | |
|---|---|---|---|---|
| 0334b0a | 63, 76 | 12.8; 14.8; 19.5; 15.4 | 145 | two needless elections, with calls of 112 and 135 |
| 3f36fd4 | 62, 77 | 12.8; 14.3; 13.8; 22.5 | 498 | that was a needless election, 6 s after the resize. During it the longest write took 139, and before it 123 |
| 3f36fd4, **no resize** | | 13.3 in the whole run | 105 | |
| 3f36fd4 | 62, 78 | 12.3; 18.4; 13.3; 15.9 | 268 | that was a needless election, while shrinking |
| 09afd13, **the old code** | 13, 17 | 18.4; 27.6; 15.9; 26.6 | 233 | writes of over 80 in 15 of its 31 seconds of moves |
| 3f36fd4 | 63, 77 | 19.5; 25.6; 14.3; 15.4 | 161 | files were being copied to and from the machines at about its start |
| 72b2032, logging slow calls and syncs | 62, 77 | 12.3; 13.8; 12.3; 13.8 | 112 | |
| 9fc2540 | 63, 80 | 19.5; 20.5; 12.8; 19.5 | 266 | one election |
| 9fc2540 | 64, 79 | 30.7; 20.5; 15.9; 69.6 | 299 | the clients lost up to 0.24 cores to their hosts, and the p99 was 74 in the last seconds, after the resize |
| 9fc2540 | 64, 77 | 23.6; 22.5; 14.8; 19.5 | 268 | that was a read; the longest write during the resize took 98 |

**So 15 ms and 100 ms are still missed.** The command's pacing is the same in all but the old code. One run held 15 ms throughout. The last three missed it before the resize had begun,
and we did not run a second control beside them, so we cannot say how much of that is the machines' drift and how much other changes to the client and the voter.

No call failed and no answer was wrong in any of them. The old code did far better here than its 70 and 440, so much of that was the earlier machines, whose bare round trip had a p99 of 10 ms against 4 here.

**The calls of over 100 ms that remain do not seem to come from moves.** The run without a resize had one. In the run with logging, calls took over 65 ms on seven occasions, and on only one was their group in a move, with 67 ms.
On four, syncs were slow on the leader's machine at that moment, mostly for several voters at once. The other two are unexplained. The extra writing of a resize may make such stalls more frequent; these runs are too few to say.

**Moving still costs one or two milliseconds of p99** when the machines are quiet, and they have only two or three to spare. In the noisier runs it cost two to four, and once far more.

## 2,000 voters
`tools/measure/resize.sh ./muster DIR 400 410 5`, on one 32-core AMD EPYC virtual machine that ran nothing else. The groups are empty and idle, and the figures are for the voters as a whole.

| at 865c93f | first run | second | third |
|---|---|---|---|
| the resize, in s | 11.2 | 10.3 | 9.7 |
| 400 groups: cores; datagrams a second | 3.28; 685 | 3.11; 761 | 3.26; 767 |
| 410 groups, 10 s later; elections meanwhile | 5.84; 10,982; 4 | 3.21; 504; 0 | 3.86; 3,215; 1 |
| 410 groups, 25 s later, with no election | 3.36; 745 | 3.77; 824 | 3.64; 822 |

So the upkeep grows by 2 to 21% in cores and 7 to 9% in datagrams, against a limit of 50%. An election costs about 13,000 datagrams at this size, with or without a resize, and we did not find out what caused those five.
Three earlier runs, at d61e816, took 13.9, 10.5 and 10.9 s. They did not count elections, and looked only once, at 10 s: 4.28, 3.11 and 5.17 cores against 3.68, 3.94 and 2.93, and 2,956, 548 and 6,038 datagrams against about 700.

## Not done
- **An order cannot be smaller than a hash slot.** With 9 million sessions of 1 KiB that is about 600 KiB, so the whole fleet will behave like the 512 KiB row, though with far fewer of its groups moving at a time.
  Copying a hash slot before the freeze, and sending only its changes afterwards, would remove that limit. It would change the protocol, and we did not build it.
- The loaded run on one machine, whose worst windows were 508 to 885 ms, has not been repeated.
