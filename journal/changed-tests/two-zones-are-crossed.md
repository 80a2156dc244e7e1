# Two zones are crossed

[A fleet in two zones](../two-sites.md) now has three voters of every group in the same zone, and loses no write with either. Four tests stated the old layout.

| test | before | now |
|---|---|---|
| `TestOpenBugTheLargerOfTwoZonesTakesASavedWriteWithIt` | paused slots 3 and 4 of the group and of its witness | is `TestTheLargerOfTwoZonesSavesNoWriteThatTheSmallerHasNotHeardOf`. It pauses the smaller zone of a crossed fleet, which has three voters of each witness. `fleet.TestAFleetInTwoZonesIsCrossedAndStaysSo` checks that layout |
| `fleet.TestPlacementIsSpreadAndEven` | hosts differ by at most two voters | the same, but within each zone if there are two. The bounds on leaders are unchanged |
| `TestInitPutsAMajorityInOneOfSeveralZonesOnlyIfToldTo` | refused every layout in two zones | still refuses both of its old ones with `--second-site async`. Without that, it refuses too few hosts, and requires that each accepted layout waits for its second site |
| `TestNoStatusPassesALayoutInWhichOneZoneHasAMajority` | removed a third zone, and expected both status commands to fail | the same, with `--second-site async`, since the removal would otherwise cross the fleet. `TestStatusLeadsTheLastReleasesFleetInTwoZonesToTheCrossing` requires both to fail an uncrossed fleet with the default |

In two sites only, the simulator's `Settle` accepts a group whose leader lacks a far voter, if every western process is on a disk that the leader would refuse. Its operator then replaces one, as it would a refused one.

## The second reading
A model that wrote none of this has checked each.

| change | verdict |
|---|---|
| the larger zone | It was weaker: it watched for 15 s, where the old test watched for the simulator's whole patience. Now it does too. It shows only that the layout is crossed, since the paused witnesses give no receipt under any rule. `TestTheWestTakesOverAndLosesNothing` and its mutant guard the base |
| the spread | As strict as a crossing allows. Other fleets have the old bound |
| `init` | Stricter. The one layout that is now accepted must wait for its second site |
| the status commands | As strict, together with the new test |
| `Settle` | Sound. It excuses the eastern processes too, which must wait for receipts, and it holds if no western process runs. But only the rest beside duplicates is excused: five voters must still be ready at the end, and the operator replaces only a disk that is unsound |
| [the proof](../../docs/limits.md#two-zones) | Right, for a crossed fleet with no third place. It did not say that it allows one zone's loss, and did not cover the two operators. Its claim left out the `recover`, and the time until `site return`. All are corrected |
