# Two zones are crossed

[A fleet in two zones](../two-sites.md) now has three voters of every group in the same zone, and loses no write with either. Four tests stated the old layout.

| test | before | now |
|---|---|---|
| `TestOpenBugTheLargerOfTwoZonesTakesASavedWriteWithIt` | paused slots 3 and 4 of the group and of its witness | is `TestTheLargerOfTwoZonesSavesNoWriteThatTheSmallerHasNotHeardOf`. It pauses the smaller zone of a crossed fleet, which has three voters of each witness. `fleet.TestAFleetInTwoZonesIsCrossedAndStaysSo` checks that layout |
| `fleet.TestPlacementIsSpreadAndEven` | hosts differ by at most two voters | the same, but within each zone if there are two. The bounds on leaders are unchanged |
| `TestInitPutsAMajorityInOneOfSeveralZonesOnlyIfToldTo` | refused every layout in two zones | still refuses both of its old ones with `--second-site async`. Without that, it refuses too few hosts, and requires that each accepted layout waits for its second site |
| `TestNoStatusPassesALayoutInWhichOneZoneHasAMajority` | removed a third zone, and expected both status commands to fail | the same, with `--second-site async`, since the removal would otherwise cross the fleet. `TestStatusLeadsTheLastReleasesFleetInTwoZonesToTheCrossing` requires both to fail an uncrossed fleet with the default |

In two sites only, the simulator's `Settle` accepts a group whose leader lacks a far voter, if every western process is on a disk that the leader would refuse. Its operator then replaces one, as it would a refused one.

No second reader has checked these yet.
