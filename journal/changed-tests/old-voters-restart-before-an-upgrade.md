# Old voters restart before an upgrade

`unmarked_writes = "allow"` is now refused while an old voter may call the roll ([why](../bugs/hosts-restored-as-an-upgrade-begins.md)). No load, limit, seed or checker has changed.

| test | what changed | why that is as strict |
|---|---|---|
| The two `TestOpenBug` tests of `midupgrade_test.go` | With the same laggards, they require that the new leader refuses the write, and that an old one then saves it | The write that was lost is never saved. The simulator has no marks, so it cannot go on to the restore |
| `TestAnyHostThatNeitherLagsNorIsRestoredShowsThatAnUpgradeHadBegun` | Its new voter has `"allow"` | Its assertions are the same |
| `TestAnUpgradeUnderLoadThatIsKilledAtEachStepLosesNothing` | It expects an installed binary to be refused, and installs it later | It kills the command once more, in the second round of restarts |
| `TestAnUpgradeWaitsWhileVotersAreRestartedByHand`, `TestARollbackInMidUpgradeIsNeverServed`, the audit's upgrades | The old voters restart first | Those restarts are under the same load |
| `TestThreeUpgradedHostsThatAreRestoredWholeDoNotRestartTheirGroups` | It expects `waive` to be refused, so old leaders save its writes | The same restore must still latch |
| `TestAnUpgradedFleetRefusesUndatedIDsOnlyOnceTheUpgradeIsFinished` | Its old voters start with both settings | Its assertions are the same |
| `TestNoHostIsRestartedUntilTheOldVotersHaveStoredTheLastRestart` | It is deleted, with the wait that it tested | Nothing rests on those logs now |

**Checked by** a reader who did not write it: as strict. No assertion of a test that remains was dropped, and three of them now also require a refusal.
The three restored hosts no longer lose an unmarked write, since none can be saved there. `TestARollbackInMidUpgradeIsNeverServed` still rolls such writes back.
