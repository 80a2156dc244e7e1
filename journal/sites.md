# Losing a zone, and taking it back
<!-- topic: hosts and their files -->

## The problem
A dark zone failed no call, but left two thirds of the groups with three voters. One clean restart then stopped a group, and the only way out wrote the zone off for good.
After a power cut with a zone or even one host dark, no witness could call its roll, and so every group stayed down.

## The choices
| question | choice | why not otherwise |
|---|---|---|
| What is a stand-in? | A slot's second home, which stays in `fleet.toml` while the first is lost | Making it the only home, as `host remove --gone` does, forgets where the slot came from. `return` would then need a plan, or a record in one folder |
| Where is the state? | `sites.NAME` in `fleet.toml`, and the rosters. Each step follows from a fresh look | The tests kill both commands, and go on from a copy of the folder that was made before them |
| How many stand-ins? | Until the group can spare any one host | "A fourth voter" was the first rule. On five hosts only three are left, so the fourth shares a host, and that host's restart stops the group |
| Does a running witness get five? | No. Only one that has stopped does | With five it would restart unaided after a later power cut. But one zone would then hold three of its disks, and one restore of that zone could lose writes. Running the command again costs less |
| What of one dead host? | A site is a zone or a host | One rule does for both |
| Is a live site refused? | Only if a voter serves there, or its processes answer while some group cannot do without them | Refusing every site that answers would refuse a zone that is cut off from the others, but not from the operator |
| Who gets a `replace` order? | Only a process that stands by or is refused | The order sets a disk aside, and a voter that is merely restarting would be sent the whole store |
| How does a drain move leaders? | Voters read it from the file, and a drained leader hands over at its next heartbeat | An order to each leader would not outlast the next election |
| What does a look cost? | A lost host has 0.5 s to answer, in place of 2 | A rolling restart takes about six looks for each host |

## Measurements
`tools/zones` has six hosts in three zones, with TLS and real syncs. Everything ran on four cores of a shared machine whose load average was 270 to 590, so these are upper bounds. The stores were nearly empty.

**A power cut with one zone dark, 40 groups.** The times are from when the four hosts start, which is also when the command does. Every session had its last saved write.

| | witnesses restart | every group serves | every group has four voters |
|---|--:|--:|--:|
| every look asks all 42 groups | 31 s | 46 s | **95 s** |
| while the witnesses make progress, a look asks only them | 27 s | 35 s | 41 s |

That is one run of each, and the machine was busier in the first, so the change's own gain is not known. In both, the first 10 s went to starting 140 processes, and the witnesses' stand-ins then queued behind those.

**Each zone in turn goes dark under load.** These are the longest calls, in ms, for the three zones. No call failed.

| | before any fault | it goes dark | `site lose` | `restart` of the rest | `site return` |
|---|---|---|---|---|---|
| 4 groups, 300 writes a second | 38, 281, 83 | 742, 130, 152 | 100, 41, 56 | 147, 144, 120 | 104, 117, 144 |
| 10 groups, 600 | 220, 392, 338 | 599, 889, 565 | 339, 245, 266 | 809, 758, 411 | 537, 425, 602 |
| the same, again | 197, 315, 563 | 252, 370, 297 | 228, 330, 448 | 520, **1,416**, **1,109** | 931, 475, **1,084** |

In the last row the cores were 75 to 90% busy, the median call took 35 ms before any fault, and other work held up the disk during the three long calls.
The 742 ms of the first row is unexplained. Six more losses of that fleet's zones had longest calls of 129 to 174 ms, each as long as its election. Four with homes, and with sites 10 and 30 ms apart, had 319 to 340.

## What remains
- **Kubernetes** has [its own list](kubernetes-sites.md#what-remains).
- Stand-ins have not been timed with full stores. Each host is sent one store at a time, and nothing limits the total on a link between sites.
- `site lose` does not check that a host has the memory and the disk for its stand-ins.
- Standing spares would close the gap between a zone's loss and the command.
- `rebalance` evens out the slots of each rank, and knows nothing of homes. So the leaders within a home's zone may be uneven.
