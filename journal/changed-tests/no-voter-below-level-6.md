# No voter runs below feature level 6

[The behaviour that these tests checked is gone](../one-release-back.md).

**Deleted,** since each ran this build beside a voter of `939c3e24` or `85a9e87a`, which is now refused: the simulator's `midupgrade_test.go`, `AnEnrolmentWaitsForEveryVoter…`, `TheLastReleasesWordOfMarksClosesNoLink`,
`BesideAnOlderVoterListingsWork…`, `NoGrowWritesAFileThatTheVotersCannotRead`, `NoRollbackIsOfferedWhileAGrow…`, the test of held pods, and in `test/upgrades` the tests of `hold`, `waive`, unmarked writes and mixed groups, with two open bugs.
Seven mutants of those rules went too. `TestAnUpgradeThatSkipsAReleaseStopsAtItsFirstVoterAndChangesNothing` checks the refusal on both real releases.

| test | change |
|---|---|
| `TestMixedBuildsServeUnderLoad`, `TestMixedBuildsSurviveAPowerCutAtEveryStep` | They mix with `edbca18c`, in the witnesses too. A power cut must now end with no `migrate`, and no voter is pinned to a level. A finished fleet now looks like a new one, so its status must lack "rollback open", where it had to say "rollback closed" |
| those in `test/upgrades/midway_test.go`, and two in `stopped_test.go` | The real `edbca18c` brings the fleet to mid-upgrade. This build then takes over, and the assertions are the same |
| the upgrade that is killed at each step | It became one upgrade from `edbca18c` under load, which is killed and rolled back, and one migration that is killed at each step |
| `TestAnUpgradedFleetRefusesUndatedIDsOnlyOnceTheUpgradeIsFinished` | The fleet is migrated, where it was upgraded in service |
| the two tests of a witness without a pass | The pass is stripped from the founder's snapshot, where the voters offered level 5 |
| `TestPodsRestartWhileAGrowHasYetToFormItsWitness` | The grow is no longer refused until the voters' levels have been checked |
| `TestAWriteReservesAgainIfAGroupDoesNotKnowItsToken` | It lost the case of a reply that only `939c3e24` gave |
| `TestStatusFailsUntilWitnessesThatShareHostsUnaskedGetTheirOwn` | The status must now fail after the parting too, until the password is rotated |
| `TestAGroupThatIsRecoveredFromEmptyDisksHasItsFleetsLevel` | Its first form needed the other group to keep its leader without records, and that group rightly latched on a busy machine. Both groups now stop, and are recovered |
| the Kubernetes test of an older fleet | It became a migration of `939c3e24`, and an upgrade from `edbca18c` with a rollback |

## Second reading, by another model

The replacements are as strict, and what was dropped is gone from the product, with these corrections.

- One of the seven mutants was of a rule that remains: an absent slot does not count as an old build. Its test had stopped depending on it. `TestARecoverWithoutTwoSlotsStillRefusesALostID` now checks the level too, and the mutant is back.
- `TestADeposedLeaderOfAnOlderBuildCannotCallAVotersOwnStorageSuperseded` did not catch its mutant. The rule is not dead, since a real leader of level 3 refuses at once. `TestAnOutdatedLeadersRefusalIsNotBelieved` catches it.
- The list above omits `TestAnUpgradeWaitsWhileVotersAreRestartedByHand` and `TestAnUpgradeSaysHowToFinishAGrowOfTheLastRelease`. Both were of the upgrade in service from `939c3e24`.

I read the changes to the tests in `test`, `test/upgrades` and the two of a witness without a pass. I did not read the Kubernetes test. The helper that rotates as `status` says now repeats `rotate password begin` while that says to wait.
