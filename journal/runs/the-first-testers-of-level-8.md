# The first testers of level 8

Seven testers, all models, each had 20 to 50 minutes on three or four cores of a crowded machine. Three began at `07abe896`, and four read the fixes and tried to break them. Every find has its own file in [bugs](../bugs).

| part | finds | what held |
|---|--:|---|
| a record of calls in two zones, with power cuts that drop unsynced data | 4 | 611,000 writes, 824,000 reads and 58,000 repeats, with 29 heirs and about 40 losses of a zone or of all power |
| the proxy and the gateway across losses, with TLS and users | 7 | 30,130 reads and 7,006 Nudsf writes, through 9 lossy recoveries and 5 restores |
| the operator's tools beside each other | 4 | 49 moves of voters with racing copies under real memory limits, and 3.2 million reads |
| the fixes of clocks, laggards and the floor | 3 | 690,600 writes beside slow voters, and 37,000 calls in a fleet that mixed releases 7 and 8 |
| the fixes of the proxy, pools and fences | 8 | 1,004 hang-ups, and 27,618 writes through two upgrades with rollbacks |
| the fixes of two zones | 6 | 361,000 writes and 489,000 reads in eight random walks |
| the fixes of recoveries and levels | 4 | 23,168 writes through seven upgrades and rollbacks, and ten random salvages |

## Fixes that no tester has tried
These are the mends of those testers' own finds: the count of a first zone's voters, the check of each step of a plan, the draining of a hung-up pipeline, the pace of a learner, late acknowledgements of snapshots, the fresh comparison of clocks, the retirement of a far voter, the ceilings of a new record, and the far voters of a group that is moving.
No tester's run was short enough of memory to make a leader give up its laggards; only the first finder's script did that.

## Scripts that were adapted
A second reader confirmed each. Those that ran release 6 beside this build use release 7, and two of them so lost their trigger. The one of slow clocks accepts a late timer.
The one of clones in a take-over plans again, since a confirmation is good once. The one of a write with its own ID accepts the refusal of a `SESSION.ATOMIC`.

## Leads
All are from reading, unless they name a run.

- With both records in doubt, `chooseSet` uses one tail, which may be the shorter. That is [fixed](../bugs/a-recover-took-one-tail-of-two.md).
- A host that is paused during `site return` may lead without waiting for the second zone. In one run it had the new files, and waited, within a quarter of a second of waking. `status` failed until then.
- With three voters in the first zone, one in the second and one in a third, the last counts as the first zone's in a roll call. That is [fixed](../bugs/no-take-over-on-the-way-to-three-zones.md).
- A keeper of heirs may set true files aside on the word of an era that was given up.
- A salvage at level 8 closes the way back to release 7 with no warning, and some unused files get no "Not used" line. Both are [fixed](../bugs/a-salvage-into-a-half-restored-log-was-dropped.md).
- A used code may work again in another operator's folder. On Kubernetes [it does](../bugs/an-old-confirmation-worked-again.md#what-is-left).
- A salvage into a snapshot that was taken in mid-restore discards sessions. A repair of aliases misses a group that is added meanwhile. [The first](../bugs/a-salvage-into-a-half-restored-log-was-dropped.md) and [the second](../bugs/a-repair-of-aliases-missed-an-added-group.md) are fixed.
- Each gateway walks the whole store every 10 s. With 34 KB records on one full core it missed 931 notices of 6,000, where release 7 missed 89 (one run each).
- A write with its own `ID` and a `RESERVE` in its own hash slot skips the proxy's search for losses.
- After a refused `WATCH`, redis-py's next transaction gets `WatchError` (seen twice).
- Seed 7118 of `TestRandomInTwoSites` waits for ever for a witness's voters in the first zone. That is the documented wait for `recover`, which the simulated operator [now knows](../changed-tests/the-simulated-operator-ends-a-wait-for-the-first-zone.md). 599 other fresh seeds of four scenarios passed.
- `TestAFencedGroupOutwaitsAPauseOfFortySeconds` no longer catches the mutant "the first to wake ends a fenced survey", as it did at `07abe896`.
- `tools/promises` has not been run in full against the new errors, and its list still has the old wording for timers, quarantines, take-overs and split reads.
- `canVerify` and `AwaitsBuild` in `operate/rescue` serve only peers below the floor. The first has been deleted. The second is still needed, for a copy of level 8 and a voter of release 7.
