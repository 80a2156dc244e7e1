# A refused copy is not rebuilt

Two tests required [that bug](../bugs/a-refused-copy-is-rebuilt.md): that a copy which had been refused took the slot once its voter died.

- The case "on a copy that would be rebuilt" of `TestARefusedProcessThatMaySucceedItsVoterSaysSo` is now `TestACopyThatWasRefusedIsNotRebuiltUntilAnOperatorNamesIt`, which has the same faults and demands the opposite.
- `TestAFleetMayOptInToRebuildingSupersededStorage` demands that its refused backup stays refused after the voter's death. It then starts a second old backup, and demands as before that the group becomes whole with no operator.

A second reader checked this. The old tests contradicted the promise that a refused copy is never ready, "even after the original dies", which made no exception for this setting. The setting still rebuilds a backup that has met no live voter, in a handoff and in a roll call, and the tests of both are unchanged.
