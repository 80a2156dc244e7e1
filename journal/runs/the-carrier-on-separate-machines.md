# The carrier on separate machines

## The question
Do [eight groups](../eight-groups.md) carry the whole carrier on at most 21 servers, calm and through its faults? That is 850,000 commands a second of the standard load with JSON values, nine million sessions, 200 clients and TLS.
No call may fail but in a power cut, and write p99 should be within twice that of servers that only answer.

One machine cannot say. Its 32 cores and one disk were full, and its only run at full size fell behind after 20 s, which may be the machine's fault or the store's. Nor can it lose a zone, or its power.

## The answer
**Not on these machines. Both targets were missed, and no answer was wrong.** At 850,000 a second, 3.5% of calls failed, and servers that only answer fell behind too. So there is no floor at that rate, and this does not show what dedicated machines would do.
At 425,000 no call failed, and write p99 was 111 ms, which is 2.1 times the floor's 54.

The build was `240a1f46`. `init --sessions` planned eight groups and two pairs of witnesses, on 15 servers of eight cores and six of six or eight. Fourteen more machines of eight cores had the clients.
All were virtual (AMD EPYC), and their network is a tunnel in user space, where an idle round trip took 2.7 ms, and 9 at p99. The sizing guide's six servers of 16 cores could not be had.

## Every run
Each ran once, in this order. Times are in ms. *Stolen* is the cores that the hosts kept from the servers, and from the clients' machines. A failed call counts as 5 s.

| run | offered | for | write p50/p99 | failed | stolen |
|---|--:|--:|---|--:|---|
| the floor, on the first 35 machines | 850,000 | 30 s | 1,106/5,472 | 3.1 million | 17 + 30 |
| *We then kept the 35 of 60 machines that lost least in 10 s of a test load.* | | | | | |
| the floor | 425,000 | 10 s | **11.6/54** | 0 | 6 + 18, with the next |
| the floor | 850,000 | 15 s | p99 grew from 377 to 5,243 | 54,000 | |
| calm | 425,000 | 15 s | **25/111** | **0** | 13 + 16, with the next |
| calm | 850,000 | 75 s | 51/5,014 | **2.1 million**; 795,000 commands a second were answered | |
| a leader frozen for 40 s, with only 43 clients | 127,000 | 65 s | 17/85 | 0 | 15 + 4 |
| calm, with 2.4 times the budget of work in flight | 850,000 | 50 s | 66/5,014 | 2.2 million | 22 + 20 |
| soon after a restart of all: calm, and a frozen leader | 425,000 | 80 s | about 47/5,243 | 2.0 million | 21 + 26, with the next two |
| then volumes are copied, and 10 of 64 voters drained | 425,000 | 71 s | about 43; p99 over 5,000 in 12 of those seconds | 218,000 | |
| then a zone is cut off for 20 s, **before the drain had ended** | 425,000 | 29 s | about 66/5,505 | 2.4 million; two groups stopped | |
| calm, on disks that can lose power | 250,000 | 29 s | about 22/115 | 0 | 11 + 14, with the next two |
| then a zone is cut off for 20 s | 250,000 | 40 s | about 40/150 for 18 s | 15,620, all within 3 s of its return | |
| then the power is cut, and a witnesses' host stays dark | 250,000 | 81 s | | 12 million; all groups had leaders 17 to 41 s after the machines started, unaided | |
| a leader frozen, and not woken | 250,000 | 80 s | about 30; p99 102 to 5,243 by the second | 77,000; none in the failover itself | 20 + 21, with the next |
| then volumes are copied, and 10 of 64 drained; 3 of those only race a copy | 250,000 | 65 s | about 37; p99 106 to 5,243 | 12,000, over 30 s after it began; the copies were refused | |
| edbca18c, calm, with noise for values, since its generator has no JSON | 425,000 | 15 s | 87/5,014 | 331,000 | 25 + 23, with the next |
| likewise | 850,000 | 15 s | 2,015/5,014 | 4.1 million; 506,000 a second were answered | |

**The hosts grew busier as the runs went on,** so rows cannot be compared closely, and edbca18c had the worst of them. We found no rate that held throughout. At 250,000, most failures were in a group that was led from a host which stole 3 to 5 of its eight cores.

Every run of Muster checked every answer, and read its keys back: all nine million, but for the one with 43 clients. No expiry event was missing. In the long calm run, 39 of 40 voters finished a snapshot.
The power cut was SIGKILL on all servers at one moment. Then 19 of the 21 lost their unsynced writes; two had four voters each, and kept them on another disk.

## The bottlenecks, in order
1. **The hosts, and the network in them.** The leader on the quietest host served 106,000 a second in 11 to 30 ms, and refused nothing. Its loop was busy half the time, and it used under two cores. In the next run at that rate its host stole nothing, and it took 9 ms.
   The one whose host stole 1.1 to 4.6 of its eight cores served 42,000 to 106,000.
   Its loop was no busier, but its rounds took two or three times as long. A leader's machine sent 160,000 packets a second, and used as much CPU outside its voters as in them.
2. **A busy leader never leaves a slow machine.** That one stayed overloaded for all 75 s, and had 58% of the failures, while a follower's machine led nothing. `hasRoom` in `succession/latency.go` finds no room anywhere for a third of a core, and these leaders use 1.7. So only a slow disk can move them.
   Several times a leader also handed *back* to its preferred voter on such a machine, where its group failed calls again. [The last whole fleet](../whole-carrier.md#what-to-try-next) left the same lead. It is the first thing to mend: judge room by the machine's idle cores.
3. **One overloaded group fails creates in all.** Each quiet group lost 70,000 calls, and a third of all failures were creates. We infer that their aliases were reserved in the overloaded group, which refuses new sessions first.
4. **A large voter returns slowly.** It read its disk for 7 to 60 s before it claimed its slot. Under load a drained one was ready after 12 to 101 s, with the tool's copying, and a frozen leader's copy after 38, 67 and 74. Two of those had a sound log, and were still sent a snapshot.
   A zone that is lost meanwhile takes the majority: one group stopped until the zone was back, and another for 49 s, in which it founded an era that elected nobody. [The likely cause](../bugs/a-zone-that-returns-waits-for-a-snapshot.md) was found later.
5. **A handover seems to cost a whole snapshot.** After a restart with no load, a leader handed over to its preferred voter while another was catching up on its own disk. That one was then sent a snapshot, and took 90 s where most took 15.

Processors and disks were far from full. The voters used 26.5 cores of 162 at 850,000, and at most 2.6 GiB each. A server wrote 30 to 55 MB a second, and a voter's disk held 1.2 to 2.3 GiB.
**The collapse after 20 s on one machine did not show** as a fault of the store: groups on quiet hosts went through their snapshots with no refusal.

## A wrong guess
Overloaded leaders had about 3,300 commands in flight, whatever their rate, and the budget in `frontend/share.go` allows one user about 5,000. So we raised it from 80 MiB to 192. As many calls failed, on hosts that by then stole more. It was not kept.

## The sizing guide
Its 110,000 commands a second for a group held wherever the host was quiet, and its cores, memory and disk were ample. **Its six servers remain untried,** and would put two leaders on some machines when one was already too much here.
It should ask for cores that are not shared: a leader whose host stole four failed calls at 31,000 a second.

## Mistakes
- Two runs of the floor offered no load, for a wrong flag and too early a start. In the third we stopped its servers too soon, so its last 5 s are left out above, and it read no key back. The floor was not run at 250,000.
- In the first frozen leader's run, 11 of 14 client machines were not ready in time.
- The three faults at 425,000 were too close to a restart and to each other, so their failures cannot be told apart. Most before the drain came from one leader whose host stole three cores.
- `scale freeze` gives up on its copy after a minute, which is too soon at this size. So in both runs with 200 clients the frozen leader was woken only by the clean-up, and that tool's own record was not checked. In the run with 43 it was, and held.
- `scale` copies a volume while it is in use. Some copies were torn, said so, and were rebuilt, which is slower than a volume that is moved.
