# The carrier has eight groups
<!-- topic: speed -->

**Chosen:** the `carrier` row, `init` and the sizing guide use eight groups. The row had twelve, and `init` chose 120, on 162 servers.

## The problem
The row answered its calls after seconds, while the processes used only 26 of 32 cores. We suspected one hot thread, or the disk.

These are single windows of 2 or 3 s, on a virtual machine with 32 AMD EPYC cores, at `86032eeb`. They had the row's load and 16 clients, but 240,000 sessions. The host stole 0.4 cores at most.
Times are write p50/p99 in ms.

## Where the machine goes
These are µs for a command with twelve groups, from `perf` on all cores.

| | at 620,000 | at 850,000 | the largest parts at 620,000 |
|---|--:|--:|---|
| generator and client | 13.3 | 10.7 | client 5.9, sockets 1.8, generator 1.5, checks 1.1, TLS 0.9 |
| leaders | 11.8 | 9.3 | store 2.8, sockets 1.8, parsing 1.2, replies 1.0, TLS 1.0, Raft 0.6, disk 0.5, garbage 0.5, compression 0.4 |
| followers | 10.2 | 8.5 | store 3.6, disk 1.2, unpacking 0.9, Raft 0.9, garbage 0.9, sockets 0.5, TLS 0.3 |
| witnesses | 2.9 | 1.8 | disk 0.6, Raft 0.4, TLS 0.3 |
| the kernel's own threads and interrupts | 1.1 | 0.6 | |
| threads that wait for a core, on average | 19 | 39 | a leader's are 5 and 16 of those |

**The machine is full with five cores idle.** Linux looks less and less far for an idle core as the load nears 85%, which is our reading of why those gaps stay empty. At 850,000 a leader's threads waited twice as long as they ran.
So its loop had no time left, though no thread ran for more than 0.65 of a core. A call passes through about a dozen such queues.

The disk is second. It took 600 MB in 21,000 to 28,000 writes a second, at 0.4 to 0.5 ms each, and all its interrupts go to one core, which was full. With the data on tmpfs, twelve groups had 9.5/25 and 26/81.

## Layouts
| groups | at 620,000 | servers' cores | at 850,000 | servers' cores |
|--:|---|--:|---|--:|
| 4 | | | 40/438, and 0.7% fail | 12.7 |
| 6 | **12.5/27** | 14.6 | 28/97 | 15.7 |
| **8** | 14.7/33 | 15.9 | **28/77** | 16.6 |
| 12, four runs | 18/35 to 21/86 | 14.8 to 15.5 | 80/253 to 432/881 | 16.8 to 18.3 |

Fewer groups have fewer processes to wake, and their leaders get [porters](porters.md). Four leaders cannot keep up. Six are a little cheaper than eight, but each would be at two thirds of that limit, and would hold 1.5 million sessions.
[Later runs](a-leaders-own-time.md#where-the-rows-stand) favour six more clearly.

**All of this had small stores.** The one run of eight groups with nine million sessions, at 650,000 a second on a fresh machine, had 20/45 for about 20 s, and then fell behind and failed calls. [The disk and the cores are the cause](where-the-time-goes.md), in twelve groups too.

## What `init` plans
| for one | before | now | since |
|---|--:|--:|---|
| group: commands a second | 7,100 | 110,000 | an eighth of the carrier. The old figure came from small machines on [a slow network](whole-carrier.md#layouts) |
| MiB written a second | 16 | 34 | likewise, and `half` writes as much noise |
| GiB stored | 2 | 3 | likewise |
| million sessions and labels | 1 | 4.5 | likewise. A restart or a rebuild with that many labels has not been timed |
| pair of witnesses: MB written a second | 18.5 | 140 | what one pair carries in `half`, with noise. The row has one pair, since JSON compresses, but `init` cannot know that, and gives it two |

The guide's six servers and six hosts for witnesses are **calculated.** With a zone lost, a server has two leaders and five followers, which use about 5 of its 16 cores. The smallest fleet that has carried the load over a network had 15 and 6.

## What gained nothing
| option | result |
|---|---|
| a profile-guided build, trained on three loads | 13.3 µs in leaders against 13.4, and 10.0 in followers against 10.0. On crowded cores it once saved 5%. It recompiles every package, which took 300 s of CPU, in each first build and in CI |
| a leader that never syncs on its loop | 15.7/34 and 118/528, for 1 µs more |
| one porter for each of six leaders, in place of the rule | 14.7/37 and 31/92, for 1.6 µs less |
| time slices of 300 µs, or `SCHED_BATCH` throughout | 18/47 and 24/48, or 16/31 and 24/58, against 18/38 and 22/52 |
| short slices for witnesses, a low priority for delayed followers, or cores for each role | no verdict. These came later in the same runs, by when the servers took four more cores with no change at all. That may have been the sweeper of aliases, which starts early in a small store |
