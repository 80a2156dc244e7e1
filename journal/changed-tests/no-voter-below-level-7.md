# No voter runs below feature level 7

[The behaviour that these tests checked is gone](../bugs/an-older-coordinator-restarts-restored-hosts.md).

**Deleted,** since each needed a serving group below level 7: the simulator's tests of the event buffer and of a deposed leader's consumers beside an older build, the variant of a widening that can still be rolled back, the front end's refusals of `IFOWNER`, `AFTER`, pools and counters, and the test that `second_site` closes the way back to release 6.
Three mutants of deleted rules went too. The mutant "a count stands in for the names" is now caught by the store's own test, which has both levels.

| test | change |
|---|---|
| those that mix with the last release | They mix with `07abe896` |
| `TestAnUpgradeThatSkipsAReleaseStopsAtItsFirstVoterAndChangesNothing` | It also tries release 6 |
| `TestAFleetWhoseLastUpgradeWasNeverFinishedIsUpgradedUnderLoad`, `TestStatusLeadsTheLastReleasesFleetInTwoZonesToTheCrossing`, and those in `test/upgrades/midway_test.go` | Release 6 makes the fleet, and it passes through release 7 without finishing that upgrade |
| `TestALongTailIsSentOnlyIfEveryReaderCanParseIt`, `TestAWitnessOfTheLastReleaseIsSentNoConsumers` | The invitation is stripped from the witnesses' replies, where the witnesses were formed at level 6 |
| `TestTheLastReleasesWitnessesAreWidenedOnceTheUpgradeIsFinished` | `widen` is no longer refused first, since release 7 has six slots |
| `TestHostsThatGoBackToAReleaseWithoutWitnessesAdmitNoClient` | Release 7 reads retired credentials, so `status` says that the way back to level 7 is open, where it said that the way to 6 was closed |
| the two tests of `test/upgrades/snapshots_test.go` that begin on an earlier release with witnesses, and two in `stopped_test.go` | They name release 6, whose behaviour they are about, in place of the last release |

## Second reading, by another model

What was deleted is gone from the product, and the replacements are as strict, with one exception: the two tests of the invitation no longer run a witness's own side at level 6. Only the tests of real releases do.
