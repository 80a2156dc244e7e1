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
- After the west's loss the witnesses have no records. If an eastern voter has restarted too, clients see a recovery that may have lost writes.
- A fleet in one zone or in three pays a few tests of a nil or a zero in each turn, and sends the same bytes: 60 seeds of `make traces` ran exactly as before.

## One command
The way out of either loss took up to seven commands, and after the west's it counted as a loss: consumers were told of missed events, aliases closed, and IDs in flight got `TOOLATE`.
`site lose` now shows one plan, and carries it out with one confirmation.

| question | choice | why not otherwise |
|---|---|---|
| What is confirmed? | The terms: which zone, and which groups may be doubted. Each recovery is checked against them when its evidence exists | A recover's own plan names boot keys. Those of the stand-ins do not exist yet, and after the west's loss no group can be surveyed until the witnesses have been emptied, which is the step to confirm |
| What shows that the east has every write? | Each process remembers its last incarnation and the last entry that it synced. Three that the winning log seats *attest* it | Three current disks may all have been restored. Three live voters are gone by then, since a leader resigns when it finds its records missing. A note of the command's own would not outlast an interruption |
| Why not have the live leader make new records? | | It would spare the roll call, but be a second way to get records, with no pledge of hash slots beside groups that have restarted |
| Why does `recover` not use that? | Memory cannot show that no later era has begun, and only `site lose` asks for the operator's word on that | A voter that has heard of a later era attests nothing |
| How many stand-ins come first? | Those that a roll call needs: one for each group without the east, none without the west | With all 124 at once, 40 groups took 43 s, and were put on machines whose room nothing had checked. With 40 they took 31 |
| How long does a survey wait for the lost zone? | The command names the lost slots, and the survey ends at its least time | In an outage each survey runs out, and any stray answer doubles the next. Single surveys took up to 13 s. Naming the slots took the 31 s to 21 |
| Does each look wait for the lost zone? | Not while steps follow each other. After 5 s without one it does, since that zone may be back, and be leading | Each look took half a second, and a take-over has about fifteen |
| In how many plans are the groups recovered? | One, if all are ready within 5 s | After the west's loss each plan reads every log. A first plan of 9 groups took as long as one of 40 |

A group with no record used to be left out of `recover --all` until it latched, and was then asked for in `--dead`. It now counts as latched. A host that is down no longer holds a take-over up, if the other far log fits the records.

**A write pays nothing for any of this.** The memory is copied when a process changes its role, and is sent only in answer to an operator's survey.

## The runs
All twelve hosts shared three cores, on a machine whose load was 80 to 530, and whose one disk many others used. The times are from the confirmation, with 40 groups. The aim is 30 s.

| the lost zone | disks | until every group served, s | until the command ended | `site return` |
|---|---|---|--:|--:|
| east, by `go run ./tools/zones -groups 40 two-zones` | shared | 22.5 | 85 | 166 |
| east, on loopback | shared | 21 | | |
| west, by that tool | shared | **42.4** | 92 | 165 |
| west, on loopback | shared | **34** | | |
| the same, once looks skipped the lost zone | shared | **over 30**, with 39 groups at 26 | | |
| the same, once the command no longer waited for groups to notice | shared | over 25, twice. Both runs were ended then | | |
| the same | in memory | 20 | | |

So the east's loss met the aim, and the west's met it only with disks in memory. Neither of the last two changes was shown to gain by itself: the noise is larger. Nothing was run on a quiet machine.
Seats and the return take one group at a time on each host, which is right for large stores and slow for these empty ones.

With four groups, 600 updates a second and a link whose bare round trip took 10.8 ms, the median rose from 2.8, 3.2 and 2.7 ms to 17.5, 18.5 and 17.2. **That misses the aim of 11 ms more by about 4.**
The likely cause, which was not checked, is that a leader on busy processors spaces its rounds by up to twice what one takes. Writes in turn rose by 10.4 ms, as above.

The outside check's scenario `two-sites` cuts each zone in turn under load, with two groups. Three faults in four are power cuts that drop what was not synced, and three in four end in a take-over.
Its first run found [a bug](bugs/a-healed-cut-latched-the-zone-that-had-gone-on.md). Seeds 1 to 3 then had **25 faults** and 255,000 calls, with no breach. The aim was 100 power cuts of each zone, for which `-only two-sites -seconds 12000` should do on a quiet machine. That was not run.
