# Two sites: no saved write is lost with either
<!-- topic: hosts and their files -->

## The problem
One of two zones has three of a group's voters. Call it the east, and the other the west. The east commits alone, so its loss took saved writes along.
Every answer waits for a witness's receipt too, but that failed twice. A note's base moved on an eastern commit, which dropped the tail. And `init` gave every group a majority in the same zone as one of its witnesses.

In the simulator, the link between the data voters is cut under load, the east is lost up to 60 ms later, and one empty stand-in starts. A first sketch found that 82 plans of 100 listed a loss.

## The options
| option | why not |
|---|---|
| Refuse two zones | That was [the first fix](bugs/init-accepts-two-zones.md). Whoever has two sites passes the flag, and keeps the loss |
| A second wait, for a far voter | It needs cases for reads, readiness, backups and deposed leaders, and epochs of sites for fencing |
| Hold back Raft's acknowledgements | Two restarted far voters could never be admitted |
| **Cross the layout, and hold back the base** | Chosen. Every answer already waits for a receipt, the tail already has what a log lacks, and a Take already fences |

With it, no plan of 100 lists a loss, whether the east is destroyed or only cut off (`TestTheWestTakesOverAndLosesNothing`). `recover` needed no change.

## The choices within it
| question | choice | why not otherwise |
|---|---|---|
| Who decides that the rule applies? | The leader, which tells its followers with each append and heartbeat | The sketch had each voter read its own file. A follower whose file said "off" would move the base past the west, and one whose file said "on" could never be ready beside an older leader |
| Which voters are far? | Those that now run outside the zone with three homes | By slot, a stand-in or a `replace --with` in the east would count as far |
| When does it apply? | When a group is crossed, unless `second_site = "async"`, or all its far places are marked lost | On at the upgrade, it would let the west's loss stop an uncrossed group and still not close the loss. Turned on by a line in the file, it would be missing from a fleet that grows into a second zone, or shrinks from three, and the last release could not read that line after a rollback |
| Does it need the new feature level? | No entry does. `status` claims protection only once all five voters offer it | An older follower ignores the limit, which can only make a plan list a loss |
| Which zone is the east? | The one with more data voters, for the whole fleet | A stored name could disagree with the layout. No move towards the crossing changes this one |
| Does each home need a pair that is crossed the other way? | No. All witnesses are led from the west | An eastern leader commits at home, and crosses once for its receipt. A western one crosses once to commit, and has its receipt at home. A witness that is led from the east would cost the western leader two |
| May a host take two voters of a witness? | Yes, for the crossing | The group still survives that host. `init` asks for enough hosts, and `status` does before it names `rebalance` |
| What of an existing fleet with `"fenced"`? | It acts as `"auto"`, and `status` says so | A refusal when the file is read would keep its voters from starting after the upgrade |

## What went wrong on the way
- **Refusals wait for receipts.** With both far slots on superseded disks, no receipt comes, so neither is refused, and they say `waiting` for ever. The wait is right: without a receipt, the west could still take over on those disks. The leader now answers `CLUSTERDOWN`, stops log time, and lists them, and `status` names the `replace`.
  Seeds 423 and 609 of `TestRandomInTwoSites` showed that it did not list a disk that cannot show its own age, since that refusal is provisional.
- **One eastern host that loses its way to the west would have stopped the group for good.** Its followers' notes could not prove to it that they get receipts, since their bases wait for its word too. It now asks whether they hear a far voter, and yields.
- **A fixed wait would fail for ever on slow western disks,** for a write too large for a tail. The wait grows with the far voters' last lag, but by a bounded factor each time, since an outage says little of the disks.
- **`site lose` gave no stand-in to a group with two slots left,** and no other command can give a host a slot's certificate. So there was no way out of either zone's loss. It also gave none to a group with four voters, though one of those was its last far voter.
- Of 2,500 seeds of `TestRandomInTwoSites`, none broke a promise. Seed 1846 failed the referee's new check of each base, which had filed an acknowledgement under no era, since its sender resigned in the same turn.
- Seed 1403, and seed 312 of an earlier search, end with copies of absent slots that say `waiting`, though the group serves. For seed 1403 the cause was [an older bug](bugs/three-finds-of-the-last-search.md), now fixed. [A tester's run](runs/two-zones.md) found five more faults.

## The cost
- The loss of either zone stops every group until an operator acts. [No design avoids that](../docs/limits.md#two-zones).
- A write waits for one round trip between the zones. One that does not fit in a tail of 64 KiB waits for two: the far voter's, and then the note's.
  In one run on six hosts of a shared machine, with 200 writes in turn to each of two groups, the median for 1 KB rose from 2.5 ms to 12.9 with a round trip of 10 ms. For 100 KB it rose from 5.7 to 28.4. Both leaders had moved to the east by then.
- A leader sends each round to all four followers at once, and not to two. An eastern host has half as many data voters again as a western one, if the zones are of one size.
- After the west's loss the witnesses have no records, so the plan cannot show that nothing is lost, and clients see a recovery that may have lost writes.
- A fleet in one zone or in three pays a few tests of a nil or a zero in each turn, and sends the same bytes: 60 seeds of `make traces` ran exactly as before.
