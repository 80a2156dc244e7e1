# In the default layout, three restored hosts lost saved writes, and three clones forked the fleet

**Found by** an independent tester of suspected bugs (a model).

**How it showed.** With two of five hosts cut off, the other three were put back on snapshots. 100 of 100 saved keys were gone, and `status --wait` passed. With clones of the three, both sides confirmed writes.

**Cause.** `init`, `upgrade`, `migrate` and `manifests` put the witnesses on the groups' machines unless told otherwise.

**Fix.** They refuse that unless the operator accepts it. A fleet that shares unasked fails `status`, and its witnesses latch if three voters are lost beside one that runs on. `host add --for-witnesses` and `rebalance` can now end the sharing.

**Cost.** Five more small machines, or one flag. Until an existing fleet has chosen, three of its hosts that reboot together need an operator.

**What failed.** No rule can tell those cases from a reboot, so a fleet that accepts sharing [keeps some of the risk](../witnesses-beside-data.md).

The tester's scripts can no longer make their fleet. With the last release's `init` in that one step, both pass.

**Test.** `TestInitPutsWitnessesOnTheGroupsHostsOnlyIfToldTo`, `TestAnUpgradePutsWitnessesOnTheGroupsHostsOnlyIfToldTo`, `TestManifestsKeepWitnessesOffTheGroupsNodesAndStorageUnlessSharingIsAccepted`,
`TestAWitnessThatSharesHostsLatchesIfThreeComeBackBesideTwo`, `TestWitnessesThatShareHostsLatchWhenThreeOfThoseStartAgain` and `TestStatusFailsUntilWitnessesThatShareHostsUnaskedGetTheirOwn`.
